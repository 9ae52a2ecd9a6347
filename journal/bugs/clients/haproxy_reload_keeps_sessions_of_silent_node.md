# After a reload of HAProxy, the earlier sessions of a silent node never end

Status: partly fixed

**Found by** an independent check of the shipped configurations (a model), on real processes.

**Symptom.** A subscriber's session from before a reload was still open 60 s after its node was paused.

**Cause.** The old process keeps its sessions, and runs no health checks.

**Fix.** Keepalives to the nodes end an idle session of a dead or partitioned machine within 8 s. The kernel of a paused process still answers them. `hard-stop-after` ends those sessions too, but was rejected: every reload would
then close healthy sessions, and lose the pops in flight without any fault. The deployment guide says how to avoid reloads.

**Test.** None for the keepalives, which need dropped packets. The HAProxy tests load the file.
