# A former voter clears a restored disk, and a write is lost

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** A voter was replaced, and the new one acknowledged a write with a node that was then restored. After `accept-loss` of the lagging third voter, the
shard served the old value. No release had this bug.

**Cause.** To end [an obsolete wait](rollback_wait_outlives_recovered_shard.md), a successor without orphans cleared the restored node. Neither remaining
voter knew of the new one.

**Fix.** That change is undone.

**Test.** `TestFormerVoterWithoutOrphanClearsNoRestoredDisk` reads the old value without the fix.

**Cost.** The obsolete wait is open again.
