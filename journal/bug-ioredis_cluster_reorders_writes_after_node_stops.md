# An ioredis Cluster reordered writes after a node stopped

Status: partly fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** 15 s after a node stopped, the earlier of two acknowledged `SET`s remained in 7 to 15 of 200 pairs.

**Cause.** In ioredis 6.2, `ConnectionPool` removes a node whose connection has ended, and `tryConnection` in `cluster/index.js` then calls `getSampleInstance`
for each command of its slots. It fetches the map only after `MOVED`, which a node sent only to reads of its own former slots.

**Fix.** A connection that has sent 24 commands or blocks in a row for the node's own slots counts as a `Cluster`'s. After a change of the map, its next command
for a foreign slot gets `MOVED`. All writes of that pipeline or block get the same one, or `Pipeline.fillResult` would not follow it. If the client pipelines
within a shard, the `MOVED` of a write names the stopped node: it then fetches the map, and the repeat fails instead of following a later write.

**Test.** `TestIoredisGetsMovedForSlotOfStoppedNode`, `TestIoredisThatOnlyWritesGetsMovedForSlotOfStoppedNode`, `TestIoredisOptionsKeepOrderAfterANodeStops`.

**Failed and rejected attempts.** `slotsRefreshInterval` without `clusterNodeRetryStrategy` reordered writes before the first refresh.

**Cost.** One batch of writes per connection can fail after a stop. See also [R26](bug-R26.md).

**What remains.** The client picks random nodes for about 2 s, until that `MOVED`. It continues if it had sent too few requests, or lost a connection without a change of the map. In `handleError`, every reply that makes it
fetch the map also makes it resend that command, after later ones. [The guide](../docs/guide/clients.md#cluster-clients-and-order) has tested options that prevent the random choice.

**Expected failure.** `test/knownbugs/testdata/ioredis_cluster_reorders_writes_after_node_stops.py` shows the remainder with ioredis 6.2.0, resending off, otherwise default options, and a client that has sent
few commands. A node could recognize such a client sooner, [as it does for `WATCH`](bug-ioredis_cluster_loses_watch_in_planned_restart.md), which would shorten the interval. It could not end it: a `Cluster` with RESP2
sends the same bytes as two standalone clients, whose writes any node must run.
