# A standalone ioredis client got MOVED for WATCH

Status: partly fixed

**Found by** an independent check for regressions (a model).

**Symptom.** With `maintNotifications: "disabled"`, after 24 commands for one shard of its node, each `WATCH` for another node's shard got `MOVED`. 50749f6 accepted it.

**Cause.** The node took the connection for that of a `Cluster` that [had chosen it at random](bug-ioredis_cluster_loses_watch_in_planned_restart.md).

**Fix.** Unless the slot's node has stopped, or the commands had 24 distinct slots, the node accepts that `WATCH`. A `Cluster` that has lost only a connection no longer sends to
the owner, so the other nodes' check of blocks without a `WATCH` still covers it. With two nodes in the region it has no choice of node, so nothing is checked.

**What remains.** With three or more nodes, such a client's blocks without a `WATCH` get `UNAVAILABLE` in another node's shard where it or a cluster client uses `WATCH`. After any such block for another node, its next
`WATCH` there gets `MOVED`, which makes a `Cluster` reconnect. `test/knownbugs/testdata/standalone_ioredis_cannot_watch.py` shows the former with ioredis 6.2.0. `ConnectionPool.createRedisFromOptions` gives a
`Cluster` connections with exactly that option, so accepting the block would lose a `Cluster`'s updates. Leave `maintNotifications` on.

**Test.** `TestIoredisWithFewSlotsMayWatchAtAnyNodeWithoutAStop`.

**Cost.** A `Cluster` with fewer distinct slots that has lost a connection can lose a `WATCH` if it fetches the map before the block, or if the block meets its abandoned `WATCH` of another key in the shard (reasoned).
