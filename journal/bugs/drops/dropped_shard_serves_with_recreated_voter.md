# A dropped shard served with a recreated voter

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** A shard [served after the loss of its drop](../rollback/dropped_shard_serves_after_accepted_loss.md) if the restored disk had no replica of it.

**Cause.** Only stored replicas waited for the notices. The lagging voter made the restored node create its replica again.

**Fix.** A node that has waived one of a shard's voters creates no replica of it until it has read all notices. A [later fix](dropped_shard_serves_without_notice.md)
covers a drop that was interrupted before its notice.

**Test.** `TestAcceptedLossRecreatesNoVoterOfDroppedShard`.

**Cost.** While a given-up node is absent, a new replica of a shard that lists it can wait for one read of the catalog.
