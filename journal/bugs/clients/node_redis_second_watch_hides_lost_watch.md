# A second WATCH of node-redis hides a lost one

Status: fixed

**Found by** an independent check of clients (a model), on real processes.

**Symptom.** Cluster clients sent `WATCH a`, a node was added, and they sent `WATCH b` and a block. 12 of 24 blocks overwrote an acknowledged write to `a`.

**Cause.** The [check of a block with its own `WATCH`](second_watch_hides_lost_watch.md) required the handshake of an ioredis `Cluster`.

**Fix.** On a connection that may have followed a change of the map, the first block per shard is refused if the shard's [mark is older than that change](ioredis_cluster_loses_watch_after_late_map_refresh.md) and another node has contributed to it.
A node backdates its marks by 10 s, because it and its clients can learn of the change later than the new owner. No block overwrote a write afterwards.

**Tests.** `TestSecondWatchOfNodeRedisDoesNotHideALostWatch`, `TestWatchInANewClusterDoesNotRefuseAStandaloneClient`.

**Failed attempt.** Allowing those 10 s in the check refused 10 of 10 first transactions of standalone node-redis clients on a new cluster. A node therefore does not backdate in its first 20 s.

**Cost.** After a change, a complete transaction is refused once per connection and shard if another node, in any region, had a `WATCH` there. That includes [standalone clients that are not recognized](standalone_clients_fail_when_peer_restarts.md).

**What remains.** A connection that starts [over 3.7 s after the change](new_standalone_connections_cannot_run_blocks.md), as with `minimizeConnections`, has a standalone client's handshake and timing, and is not checked:
`TestLateConnectionOfNodeRedisDoesNotLoseAWatch` is expected to fail. Reasoned: a second `WATCH` still hides a shard's first one if that reaches a node in its first 20 s, after the new owner has seen the change.

**Outcome.** With [one table of libraries](../../client-contract.md), the `WATCH` of this client gets an error, and its block aborts. `TestWatchOfASharedConnectionIsRefused` replaces the tests above.
