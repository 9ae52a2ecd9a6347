# A cluster client lost its WATCH when a node was added

Status: fixed

**Found by** an independent check for regressions (a model).

**Symptom.** Counters that ioredis `Cluster` clients incremented with `WATCH` summed to 1,455 after 1,461 acknowledged increments.

**Cause.** `slotsRefreshInterval` changed the map between `WATCH` and `MULTI`. The block went to the new owner, where nothing was watched.

**Fix.** Before a `WATCH` of node-redis or an ioredis `Cluster`, a node stores a mark in the shard, which lasts 10 minutes. For a minute after a connection's
first command for a gained slot, its first block without `WATCH` in each shard gets `UNAVAILABLE` if that shard has a mark. So does that of a connection that
starts [soon after a change](new_standalone_connections_cannot_run_blocks.md). A client that reconnects without such a change still loses its `WATCH`, as with Valkey.

**Test.** `TestBlockThatMayHaveLostItsWatchIsRefused`.

**Failed and rejected attempts.** Refusing such blocks in all shards would fail applications without `WATCH` at every planned change.

**Cost.** One write per node, shard and 5 minutes, for which that `WATCH` waits. In a marked shard, a block that never had a `WATCH` can be refused once. Two
opcodes and one record in data format 4.
