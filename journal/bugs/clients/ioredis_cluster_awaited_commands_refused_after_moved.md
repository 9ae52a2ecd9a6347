# Nodes refused an ioredis Cluster's awaited commands during a rolling restart

Status: fixed

**Found by** an independent check for regressions (a model).

**Symptom.** 79 commands got `UNAVAILABLE`, as if they had crossed a `MOVED`.

**Cause.** The client sent a stopped node's slots to random nodes, and so returned to the one that had redirected it, which refused that shard for 3 s.

**Fix.** After the `MOVED` of such a command, a node refuses only a connection that has pipelined within a shard. It also delays the first such command by 700
ms, so that it notices the stop before it names an owner.

**Test.** `TestAwaitedCommandMayReturnAfterAMovedToAStoppedNode`.

**Cost.** None beyond that delay: commands for random nodes [have no order](ioredis_cluster_reorders_writes_after_node_stops.md).
