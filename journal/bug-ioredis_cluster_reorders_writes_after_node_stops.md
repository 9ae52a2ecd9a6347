# An ioredis Cluster reordered writes after a node stopped

Status: partly fixed

**Found by.** An independent check of the client libraries (a model).

**Symptom.** 15 s after a node stopped, the earlier of two acknowledged `SET`s remained in 7 to 15 of 200 pairs.

**Cause.** In ioredis 6.2, `ConnectionPool` removes a node whose connection has ended, and `tryConnection` in `cluster/index.js` then calls `getSampleInstance` for each command of its slots. It fetches the map
only after `MOVED`, which a node sent only for its own former slots. The foreign slots even counted as proof of a standalone client.

**Fix.** A connection that has sent 24 requests in a row for the node's own slots stays recognized as a `Cluster`'s. After any change of the map, its read of a foreign slot gets `MOVED`.

**What remains.** The client picks random nodes for about 2 s, until that `MOVED`. It continues if it only writes, had sent too few requests, or lost a connection without a change of the map.
A node cannot order commands of different connections, nor refuse all foreign slots, which standalone clients send. [The guide](../docs/guide/clients.md#cluster-clients-and-order) has options that prevent the random choice.

**Failed attempt.** `slotsRefreshInterval` without `clusterNodeRetryStrategy` reordered writes before the first refresh.

**Tests.** `TestIoredisGetsMovedForSlotOfStoppedNode`, `TestIoredisOptionsKeepOrderAfterANodeStops`.

**Cost.** See [R26](bug-R26.md).
