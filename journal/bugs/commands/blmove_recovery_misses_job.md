# After UNKNOWN, a BLMOVE worker does not find its job

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** While commits paused for 2 s, `BLMOVE` got `UNKNOWN`, the worker's `LRANGE` found nothing, and the move committed afterwards.

**Cause.** The move outlived its deadline in the leader's log, and nothing ordered a later read behind it.

**Fix.** A move now waits for its result. If any write gets `UNKNOWN`, the connection's next read of that shard is submitted as a write, whose sequence number keeps the earlier write from being applied later.
The cost is one write's latency for that read. No node can order a read on another connection, so the guide's worker reads its list again after a reconnect.

**Test.** `TestReadFollowsWriteWithUnknownOutcome`, `TestPopIsResolvedBeyondItsDeadline`.
