# `/readyz` missed shards in creation

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A node restarted on an empty disk while clients created shards. After `/readyz` answered 200, a second node stopped, and 6 to 15 of about 165 new
shards had no quorum.

**Cause.** A creation selects its voters before its catalog write, and its replicas can start up to 10 s later. The gate looked only at existing replicas.

**Fix.** While any node is lost, silent or stopping, a pass first waits for each node's catalog writes that name such a voter. It then starts all such shards in
the catalog's queues, and only then scans the replicas. `/readyz/stop` does the same, but asks only the nodes that share a shard with its own about their
writes. The drain check of `node remove` is unchanged: it waits 5 s, which is longer than a catalog write, and a later shard lacks only that one voter and is
repaired.

**Test.** `TestRestartGateWaitsForShardsInCreation` and `TestStopCheckWaitsForShardInCreation`.

**Cost.** Up to three more round trips for each probe. `/readyz/stop` refuses while a node is absent and a record shard has no quorum.
