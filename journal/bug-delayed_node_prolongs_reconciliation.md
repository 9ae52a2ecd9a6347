# A delayed node prolongs the reconciliation after an accepted loss

Status: open

**Found by** simulator sweeps (models): seeds 8500007331 and 9400001626.

**Symptom.** After an accepted loss, one node's messages were delayed by up to 0.5 or 0.7 s. A write that would create a shard was still refused after 5 s. Nothing was lost.

**Cause.** The catalog refuses unknown names until every member has checked its shards, which takes that node several round trips.

**Fix.** None was attempted. That node cannot be skipped, since it may have the only replica of the name.

**Test.** `TestFirstWriteAfterAcceptedLossWithDelayedNode` is expected to fail.
