# An ioredis Cluster reordered writes after a node stopped

Status: fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** 15 s after a node stopped, the earlier of two acknowledged `SET`s remained in 7 to 15 of 200 pairs.

**Cause.** In ioredis 6.2, `ConnectionPool` removes a node whose connection has ended, and `tryConnection` in `cluster/index.js` then calls `getSampleInstance("master")`
for each command of its slots. It fetches the map only after `MOVED`.

**Fix.** The client gets a map with one master, so that it has no choice. It fetches the map on a connection named `ioredis-cluster(refresher)`. From version 6 on, the node that answers
names itself as the master of its own slots, and each other node as the replica of a master without a host. `getInfoFromNode` skips that master and routes the slots to the replica.
Commands for a lost node all go to the one master. If that is lost, the command fails, and the client fetches the map.

**Tests.** `TestIoredisClusterKeepsWatchAndOrderAfterALostConnection` with the real library, `TestOnlyIoredisClusterGetsAMapWithOneMaster`, `TestMasterRunsTheWritesForAStoppedNodeInOrder`.

**Failed and rejected attempts.**

- `slotsRefreshInterval` without `clusterNodeRetryStrategy` reordered writes before the first refresh.
- `MOVED` for a foreign slot after 24 commands for the node's own left 2 s of random choices, and missed quiet clients. It remains, with 24 distinct slots, for connections that announce no role.
- A map with only one node would add a hop to most commands, and leave failover to the startup nodes. Without any master, commands without a key fail.

**Cost.** `nodes("master")` has one element, which gets all commands without a key. When it stops, the commands for it fail until the map has arrived, if `retryDelayOnFailover` is 0.
A client that only writes keeps using it for a lost node's slots. The fix depends on the library's source: 6.0.0 chooses among the replicas once it has lost its master, and a client with
`disableClientInfo` or an earlier version gets the ordinary map. A fetch of the map can still [reorder commands](moved_read_runs_after_later_write.md).
