# An ioredis Cluster's blocks ran without their WATCH while a node was stopped

Status: partly fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** Counters summed to 2,832 after 2,848 acknowledged increments.

**Cause.** The client sent `WATCH` and `MULTI` to [random nodes](bug-ioredis_cluster_reorders_writes_after_node_stops.md). At the substitute, [the check for a
lost `WATCH`](bug-ioredis_cluster_loses_watch_when_node_is_added.md) covered only the first block.

**Fix.** A node that does not serve the slot answers such a `WATCH` with `MOVED`, and checks every such block, also for keys without a hash tag. Both therefore
succeed only at the substitute. A node recognizes a `Cluster` after 24 commands with hash tags. With RESP3, the default, it needs none: a connection that has
not requested notifications is suspected for the slots of a node that stopped during its life or up to 10 minutes before. That ends if it uses other foreign
slots, or 3 s after its first `MOVED`. In the second after its first foreign slot, a `WATCH` or a block for such a slot waits, so that the node can notice a crash.

**Tests.** `TestRandomNodeAcceptsNeitherWatchNorItsBlock`, `TestClusterWithFewCommandsKeepsItsWatchAfterAStop`, `TestClusterKeepsItsWatchBeforeACrashIsDetected`, `TestStandaloneIoredisMayWatchAfterAStop`.

**Cost.** Until the stop is noticed, that `WATCH` fails. A standalone client with `maintNotifications: "disabled"`, against the guide, can wait for that second once per connection. It is suspected too if its
only foreign slots are the stopped node's. Its `WATCH` then fails for 3 s, and until then so do its other blocks in shards where a cluster client uses `WATCH`.

**What remains.** A client with fewer than 24 such commands per node still loses its `WATCH` with `protocol: 2`, after a lost
connection without a stop, or if it first connects to a node over 10 minutes after the stop. After a lost connection, [so can one with few distinct slots](bug-standalone_ioredis_cannot_watch.md).
`test/knownbugs/testdata/ioredis_cluster_loses_watch_in_planned_restart.py` shows the first case, with ioredis 6.2.0 and resending off.

In that version, `ConnectionPool.createRedisFromOptions` makes an ordinary standalone `Redis` for each node. Its only difference on the wire is `maintNotifications: "disabled"`,
and `getMaintNotificationsHandshakeCommand` sends nothing with RESP2 anyway. `tryConnection` chooses a node for each command anew, and keeps no record of a `WATCH`.
The two nodes therefore receive the same bytes as from two standalone clients, of which one abandons a `WATCH` and the other sends a block that never had one. That block
must succeed at any node. Use [the guide's options](../docs/guide/clients.md#cluster-clients-and-order), `REQUIRE`, or a standalone client.
