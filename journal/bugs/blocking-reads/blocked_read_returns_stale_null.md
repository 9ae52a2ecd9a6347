# A blocked read returned null although entries were acknowledged within its timeout

Status: fixed

**Found by** an independent check of blocking reads (a model), on real processes.

**Symptom.** An entry was acknowledged 2.1 s into an `XREAD BLOCK 3500` whose node was paused for 9 s. The reply was null. `XTAIL` and an `XREAD BLOCK` of several shards did the same,
and also returned null on time from a partitioned node.

**Cause.** The empty result of a wait describes the replica when the wait ended, and that replica may lag or have lost its lease. The node accepted it as final if it arrived after the timeout.
`XTAIL` and reads of several shards replied null from a timer, without any result.

**Fix.** After the timeout, the node runs a final linearizable read, which does not wait and has no `WaitID`. It replies with that result, or with `UNAVAILABLE` after the usual retries.
The Go client never produces a null by itself, and needed no change.

**Not changed.** A shutdown, or a slot change for node-redis, still ends a read with null before its timeout. [An entry that is deleted again](blocked_read_misses_deleted_entry.md) can still be missed.

**Tests.** `TestNullReplyNeedsAReadAfterTheTimeout`, `TestFinalReadContinuesNoWait`. On real processes, with a pause and two partitions, 21 of the 27 reads at the affected node returned null before the fix, and none with it (one run each).

**Cost.** In a region without a lease, a null reply takes one more round trip: 1,315 instead of 1,155 ms for `BLOCK 1000` in virginia with the leader in tokyo.
During a fault, `XTAIL` and reads of several shards can reply seconds after their timeout, as those of one shard already did.
