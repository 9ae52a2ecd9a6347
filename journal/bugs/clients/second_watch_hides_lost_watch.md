# A second WATCH hides a lost one

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** ioredis `Cluster` clients sent `WATCH a`, lost their connection, and sent `WATCH b` and the block on a new one. All 10 blocks overwrote an acknowledged write to `a`. The same happened if the slot's node changed between the two commands. 50749f6 has this bug too.

**Cause.** The [check of a new connection](reconnecting_ioredis_cluster_loses_watch.md) skipped a block with watches. At a slot's new node, a `WATCH` ended [the check of the first block](ioredis_cluster_loses_watch_when_node_is_added.md).

**Fix.** If the connection can replace one with a `WATCH` in the block's shard, also at the node's previous process, its first block there is checked regardless of its watches.

A slot's new node receives the same bytes as for an ordinary transaction, so the evidence must come from the shard. Its mark now names the node, and keeps the expiry of the last mark of any other node.
A `Cluster`'s first transaction in a shard after a change of the map, or for a lost node, is refused if another node has marked that shard. In the shard `default`, each previous owner of a slot counts separately.

**Tests.** `TestSecondWatchDoesNotHideALostWatch`, `TestRestartAffectsOnlyShardsWithAnEarlierWatch`, `TestSecondWatchDoesNotHideAWatchAtThePreviousOwner`.

**Cost.** The [needless refusals](open_watch_fails_new_cluster_clients.md) include blocks with a `WATCH`. After a change of the map, a complete transaction is refused once per connection and shard
if another node, in any region, had a `WATCH` there within 10 minutes.

**Limits.** A connection that is [not recognized as a `Cluster`'s](ioredis_cluster_loses_watch_in_planned_restart.md), as can happen with RESP2, gets neither check.

**Rejected.** Checking for any mark would refuse every first transaction, because its own `WATCH` marks the shard.
