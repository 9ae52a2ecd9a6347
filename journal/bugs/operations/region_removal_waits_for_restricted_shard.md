# The removal of a region that a restricted shard needs never ended

Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** A shard had exactly three allowed regions. `region remove` of one of them started, and then waited indefinitely, saying only that a node still held a replica.

**Cause.** The removal counted the cluster's regions, but not those of each shard. That shard's voter had no region to move to.

**Fix.** Each node reports the distinct restrictions of its replicas. The removal of a region's last nodes is refused if one of them would keep fewer than three regions with active nodes, and the error names a shard.
A restriction that follows the start of a removal can still block it. The command then prints the shard and the cause, as `drain_blocked` does, and `--cancel` or `shard restrict` ends the wait.

**Test.** `TestRemovalOfARegionThatARestrictedShardNeedsIsRefused` failed before the fix.

**Cost** (reasoned). A report grows by one name and one list for each distinct restriction, up to 512. It can be 1 ms old for each of the node's replicas, so on a node with 60,000 the refusal can outlast `shard restrict` by a minute.
To replace a region's only node, add the new one first.
