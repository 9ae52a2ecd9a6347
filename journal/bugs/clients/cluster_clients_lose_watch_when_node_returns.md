# Cluster clients lost their WATCH when a node returned

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** In 16 restarts after 1 to 2 s, 7 and 17 blocks of 100 ioredis and node-redis clients overwrote an acknowledged write (two runs).

**Cause.** A client's map lags by up to a second, so its first block could reach the substitute after that had returned the slot.
[The check for a lost `WATCH`](ioredis_cluster_loses_watch_when_node_is_added.md) started only for a slot that the node still served. From reading, it also missed a restarted node whose first map names only itself.

**Fix.** Within 10 s after a change, a connection's first request for a foreign slot starts the check too. So does the first one at such a node, unless its region has no other member.
ioredis also has [its own check of foreign slots](ioredis_cluster_loses_watch_in_planned_restart.md).

**Tests.** `TestFormerSubstituteChecksTheBlockOfALaggingClient`, `TestRestartedNodeChecksBlocksBeforeItHearsItsRegion`.

**Cost.** In a shard where such clients use `WATCH`, the previous owner can also refuse one block per connection and change.
