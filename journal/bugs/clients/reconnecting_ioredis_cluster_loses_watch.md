# An ioredis Cluster that reconnects loses its WATCH

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With the guide's `clusterNodeRetryStrategy`, a proxy closed the connections to a healthy node between `WATCH` and `MULTI`. All 10 blocks for that node overwrote an acknowledged write. 50749f6 has this bug too.

**Cause.** The client reconnects to the slot's own node, which [checked for a lost `WATCH`](ioredis_cluster_loses_watch_in_planned_restart.md) only for foreign slots, or after a change of the map.

**Fix.** A node tracks the connections of `Cluster` clients that have a `WATCH` without its block. If one is open when another such client connects, or has closed within a minute, the new connection's first block in that shard
is checked, for a minute. An open one counts because the node may not have seen it end. No block overwrote a write in three runs.

**Tests.** `TestReconnectedClusterDoesNotRunABlockWithoutItsWatch`, `TestNewClusterConnectionRunsBlocksAfterEachWatchHasEnded`.

**Cost.** In a shard where cluster clients use `WATCH`, such a block is refused once even if it never had one. The error, whose text is part of the log's format, names a change of the slot map.

**What remains.** With RESP2, the new connection to a master has the handshake of a standalone client, and is not checked. That includes every connection of ioredis 5.
`TestReconnectedMasterWithRESP2DoesNotRunABlockWithoutItsWatch` is expected to fail. The minute has since become [10 minutes](ioredis_cluster_loses_watch_after_late_map_refresh.md).

**Rejected.** Checking every new connection [refuses the blocks of standalone clients](new_standalone_connections_cannot_run_blocks.md). Without `clusterNodeRetryStrategy`,
[commands fail after a restart](idle_ioredis_cluster_fails_after_planned_restart.md).

**Outcome.** With [one table of libraries](../../client-contract.md), the `WATCH` of this client gets an error, and its block aborts. `TestWatchOfASharedConnectionIsRefused` replaces the tests above.
