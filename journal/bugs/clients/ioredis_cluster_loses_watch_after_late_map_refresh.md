# An ioredis Cluster loses its WATCH after a late fetch of the map

Status: fixed

**Found by** an independent check of clients (a model), on real processes.

**Symptom.** A node was added while the clients were idle. After 65 s each sent `WATCH`, got `MOVED` for a read of another shard, and sent its block to the added node. 12 of 24 blocks overwrote an acknowledged write.

**Cause.** The [checks for a lost `WATCH`](ioredis_cluster_loses_watch_when_node_is_added.md) ended a minute after a change of the map, a node's start or a connection's close. A client can keep an old map for any time.

**Fix.** A shard's mark also records since when it has existed, and whether a `Cluster` has sent a `WATCH` to another node than the slot's owner. A connection's first block per shard and map is refused:

- for ioredis at the owner, after such a misrouted `WATCH`, whatever the age of the change;
- for 10 minutes after a change of the map, if the mark is older than that change and another node has contributed to it;
- for a `Cluster`, for 10 minutes after the node's start, if the mark is older than that.

A closed connection's `WATCH` now counts for 10 minutes too. No block overwrote a write afterwards.

**Tests.** `TestWatchWithAStaleMapIsNotLostLongAfterTheChange`, `TestWatchFromBeforeAChangeIsNotLostAfterAMinute`, `TestLateReconnectDoesNotLoseAWatch`, `TestMarksThatFollowAChangeRefuseNoBlock`.
`TestRestartedOnlyNodeRunsNoBlockWithoutItsWatch` had expected the block to run after a minute, and now expects its refusal.

**Cost.** In a shard with a mark, the [needless refusals](open_watch_fails_new_cluster_clients.md) of first blocks last for 10 minutes instead of one, and for as long as a `Cluster` with an old map uses `WATCH` there.
The latter includes standalone ioredis clients without notifications. On a new cluster, five kinds of ioredis and node-redis clients got no more errors than before. The mark has two more fields in data format 4.

**Rejected.** Checking each new connection for any mark at a node that has ever gained slots would refuse first blocks on a stable cluster forever.

**What remains.** A mark expires 5 to 10 minutes after a `WATCH`, so one that stays open for longer can still be lost: `TestWatchThatOutlastsItsMarkIsNotLost` is expected to fail.
A RESP2 connection that is [not recognized](ioredis_cluster_loses_watch_in_planned_restart.md) records no misrouted `WATCH` (reasoned).

**Outcome.** With [one table of libraries](../../client-contract.md), the `WATCH` of this client gets an error, and its block aborts. `TestWatchOfASharedConnectionIsRefused` replaces the tests above.
