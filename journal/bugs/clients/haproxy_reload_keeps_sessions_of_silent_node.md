# After a reload of HAProxy, the earlier sessions of a silent node never end

Status: fixed

**Found by** an independent check of the shipped configurations (a model), on real processes.

**Symptom.** A subscriber's session from before a reload was still open 60 s after its node was paused.

**Cause.** The old process keeps its sessions, and runs no health checks.

**Fix.** Lua tasks still run in that process. `deploy/haproxy.lua` probes the client port of each node that has sessions, and ends them after 2.2 s without an answer.

**Failed attempt.** TCP keepalives end the sessions of a dead machine, but the kernel of a paused process answers them. `hard-stop-after` was rejected: every reload would close healthy sessions, and lose the pops in flight.

**Cost.** The configuration needs a second file, and a build of HAProxy with Lua, such as Debian's.

**Test.** `TestReloadedHAProxyEndsOnlyTheSessionsOfASilentNode`.
