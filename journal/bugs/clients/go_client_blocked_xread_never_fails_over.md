# A blocked `XRead` stayed at a paused node

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** It returned neither the entry nor an error.

**Cause.** The attempt's timeout includes the block timeout, and nothing watched the node meanwhile.

**Fix.** The node is [probed](go_client_never_leaves_silent_region.md) every second while reads are blocked at it, and a probe that times out ends their
attempts.

**Test.** `TestBlockedReadLeavesOnlyASilentNode`.

**Cost.** One connection, and at most two `PING`s a second, for each node with blocked reads.
