# After a reload of HAProxy, the earlier sessions of a silent node never end

Status: partly fixed

**Found by** an independent check of the shipped configurations (a model), on real processes.

**Symptom.** A subscriber's session from before a reload was still open 60 s after its node was paused.

**Cause.** The old process keeps its sessions, and runs no health checks.

**Fix.** Lua tasks still run in that process. `deploy/haproxy.lua` probes the client port of each node that has sessions, and ends them after 2.2 s without an answer.

**What remains.** The script runs only if `SUNKV_HAPROXY_SCRIPT` names it, which is a step of the deployment guide. Loading it unconditionally kept `haproxy.cfg` from starting by itself.

**Failed attempt.** TCP keepalives end the sessions of a dead machine, but the kernel of a paused process answers them. `hard-stop-after` was rejected: every reload would close healthy sessions, and lose the pops in flight.

**Cost.** The fix needs a second file, and a build of HAProxy with Lua, such as Debian's.

**Tests.** `TestReloadedHAProxyEndsOnlyTheSessionsOfASilentNode`. `test/knownbugs/testdata/slow/haproxy_reload_keeps_sessions_of_silent_node.py` runs the file alone, and is expected to fail.
