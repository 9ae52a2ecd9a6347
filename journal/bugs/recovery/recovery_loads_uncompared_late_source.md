# A recovery loaded a voter that returned during its fence without comparing it

Status: fixed

**Found by** an independent check of the fixes (a model), and shown in virtual time.

**Symptom.** A voter with a damaged value and the newest log restarted while `shard recover` fenced its shard. The recovery succeeded from that voter, although an intact replica contradicted it.

**Cause.** The [comparison of the copies](../checksums/move_gives_damaged_replica_second_vote.md) ran only before the fence, and the source is selected again after it.

**Fix.** The comparison is repeated after the fence if the source has changed, or if a copy is new, has another term or index, or has finished its installation.
After a difference, the operator runs the recovery again with `--archive`. A recovery of the catalog selects its sources only once, and so is not affected.

**Test.** `TestRecoveryComparesASourceThatReturnsDuringTheFence` fails without the fix. It also completes the recovery after the refusal.

**Cost** (reasoned). Such a recovery reads all copies twice. The shard is fenced during the second comparison, and stays so after a refusal.
