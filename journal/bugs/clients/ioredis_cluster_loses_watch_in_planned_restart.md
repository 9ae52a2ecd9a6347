# An ioredis Cluster's blocks ran without their WATCH while a node was stopped

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** Counters summed to 2,832 after 2,848 acknowledged increments.

**Cause.** The client sent `WATCH` and `MULTI` to random nodes. At the substitute, [the check for a
lost `WATCH`](ioredis_cluster_loses_watch_when_node_is_added.md) covered only the first block.

**Fix.** With [one master in its map](ioredis_cluster_reorders_writes_after_node_stops.md), the client sends both to one node. That map also identifies its connections, in either protocol:
they send `READONLY` to a replica, `READWRITE` to one that becomes the master, and `CLUSTER INFO` to the first master. On such a connection, a `WATCH` for a foreign slot [usually](standalone_ioredis_is_classified_as_cluster.md) gets `MOVED`, and each
shard's first block for a foreign slot is checked, since its `WATCH` may have been on the lost connection. A fetch of the map renews that check.

A connection that a `MOVED` opens starts as a master's, and sends none of these. It gets the check of first blocks if it has RESP3 without notifications, or if its host fetches the map within 3 s.

ioredis 5 announces no role. Its connection is recognized by 24 distinct slots of the node. The one with the ready check is also recognized by 24 requests, but only from a change of the map until 3 s after a `MOVED`,
so that a standalone client recovers (`TestClientWithFewSlotsMayWatchAfterItIgnoresAMoved`).

**Tests.** `TestIoredisClusterKeepsWatchAndOrderAfterALostConnection`, `TestMasterRefusesBlockWhoseWatchWasOnALostConnection`, `TestEachFetchOfTheMapRenewsTheCheckAtTheMaster`, `TestRandomNodeAcceptsNeitherWatchNorItsBlock`.
On real processes, 108 clients with six sets of options lost no increment and reordered no command in four runs of nine restarts. Before, they lost 602 and reordered 5,754 (one run). In two later runs, only clients with resending on reordered commands, twice.

**Failed attempts.** Inferring a `Cluster` from 24 commands and from the times of stops [missed fast restarts](ioredis_cluster_loses_watch_after_fast_restart.md) and RESP2, and
[refused standalone clients](standalone_ioredis_cannot_watch.md). With a renewal at every fetch from the host, which can be another client's, one client's blocks failed for 36 s. Such a fetch now counts once a minute.

**Cost.** Until a stop is noticed, a `WATCH` for that node fails. In a shard where a cluster client uses `WATCH`, a block that had none can be refused once per renewal.

**What remains.** A `WATCH` whose connection closes before its block is lost if the master does not check that block:

- With `protocol: 2` and `enableReadyCheck: false`, the first master gets the same bytes as from a standalone client: `createRedisFromOptions` makes an ordinary `Redis`, and `getHandshakeCommands` adds
  nothing for a master. Only a refusal of every standalone client's first block would cover it. `test/knownbugs/testdata/ioredis_cluster_loses_watch_in_planned_restart.py` shows this case.
- A connection of ioredis 5 that is not recognized is checked only in the first seconds after a change of the map. `TestIoredis5WithFewCommandsKeepsItsWatchAfterAStop` is expected to fail.
- On a RESP2 connection that is not recognized, [a second `WATCH`](second_watch_hides_lost_watch.md) also ends the check that follows a change of the map (reasoned).
- Reasoned: with RESP2 after a `MOVED`, if a proxy gives the client's connections different addresses; and at a second loss of the same node, if the client has kept its master
  and that has not renewed the check.

Valkey loses the `WATCH` of every closed connection. Use `REQUIRE`, or leave those options at their defaults.

**Outcome.** With [one table of libraries](../../client-contract.md), the `WATCH` of this client gets an error, and its block aborts. `TestWatchOfASharedConnectionIsRefused` replaces the tests above.
