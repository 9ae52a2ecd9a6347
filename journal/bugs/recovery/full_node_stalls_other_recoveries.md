# One full node stalled the recovery of other shards

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes. It was a regression from [the admission of recoveries](parallel_recovery_exhausts_disk.md).

**Symptom.** With one of six nodes below its disk reserve, `sunkv recover` completed about 3 shards per minute, even of those without a voter there.

**Cause.** A recovery that did not fit waited while any other ran, and for a minute after any success, even one that freed nothing on the full node. Such recoveries took all parallel requests of the command.

**Fix.** Space is counted per node. A recovery waits only if the running and recently finished ones can free enough on the voter that lacks it. Otherwise it starts, and reports the full disk.

**Test.** `TestRecoveryDoesNotWaitForSpaceThatNoOtherCanFree` waited for 65 s before the fix.

**Cost.** Reasoned: a node keeps the plan of each finished recovery for a minute. A shard that fits in the headroom less than four times can still wait for that minute.
