# /readyz released the last copy of a shard
Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** Two voters of a shard were declared lost, and the third started on an empty directory. `/readyz` answered 200, which tells the operator that the old directory is unneeded.
The same happened when all three voters started on empty directories.

**Cause.** The gate asks the running replicas about their shards, so it cannot see a shard without any. Its guard for that case counted suspect nodes, but neither lost nor replaced ones.

**Fix.** Once lost, replaced, removed or silent ids span three regions, the gate also needs a complete audit of every record shard, made with the present list of those ids, that found a voter for each record.
It counts the audited shards, so that a leader that moves during the scan leaves no gap. A request of the gate starts a missing audit at once.

**Tests.** `TestRestartGateStaysClosedForShardWithoutReachableVoter`, and `TestRestartGateOpensAfterDisksOfThreeRegionsWereReplaced` for the other direction.

**Cost** (reasoned). In such a cluster, `/readyz` waits after each start for an audit of the record shards whose leader has changed: 250 ms per page of records.
