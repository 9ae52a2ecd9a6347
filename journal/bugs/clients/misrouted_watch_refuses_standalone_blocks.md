# A misrouted WATCH refuses the blocks of standalone clients

Status: fixed

**Found by** an independent check of the `WATCH` fixes (a model), on real processes.

**Symptom.** After one `WATCH` of a standalone ioredis 6 without notifications, or of a `Cluster` with an old map, the first block of each new standalone ioredis 5 connection in another region got `UNAVAILABLE`, in up to 10 of 24 shards.

**Cause.** The [mark of a misrouted `WATCH`](ioredis_cluster_loses_watch_after_late_map_refresh.md) applied to every ioredis connection without notifications.

**Fix.** All connections of a client have the same protocol, so the mark applies only to blocks with the protocol of its `WATCH`.

**Test.** `TestMisroutedWatchRefusesOnlyBlocksWithItsProtocol`.

**Cost.** The mark has one more field in data format 4.

**What remains.** A `Cluster` with RESP2 and an old map still causes these refusals, because its new connection has a standalone client's handshake: `TestMisroutedRESP2WatchDoesNotRefuseStandaloneBlock` is expected to fail.
Standalone clients with RESP3 and [without notifications](standalone_ioredis_refused_by_own_watch.md) are still refused too.

**Outcome.** The watch marks and the delays after a slot change gave way to [one table of libraries](../../client-contract.md). `TestSlotChangeDoesNotAffectASharedConnection` replaces the tests above.
