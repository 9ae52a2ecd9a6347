# A recovery fenced a shard that had regained its quorum

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** Both lost voters returned while `shard recover` compared the copies. The shard served for 32 s, and was then fenced and loaded again, which stopped it for 28 s. No write was lost.

**Cause.** The last check for a quorum preceded the [comparison](../checksums/move_gives_damaged_replica_second_vote.md) and the wait for disk space.

**Fix.** The recovery repeats its plan's checks just before the fence, if they are older than a query's timeout.

**Failed attempt.** Always repeating them added seconds to each recovery with silent nodes.

**Test.** `TestRecoveryFencesNoShardThatRegainsItsQuorumAfterThePlan` failed before the fix.

**Cost.** Reasoned: one more lookup and query of the copies for each slow recovery.
