# A second WATCH hides a lost one

Status: partly fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** ioredis `Cluster` clients sent `WATCH a`, lost their connection, and sent `WATCH b` and the block on a new one. All 10 blocks overwrote an acknowledged write to `a`. 50749f6 has this bug too.

**Cause.** The [check of a new connection](bug-reconnecting_ioredis_cluster_loses_watch.md) skipped a block with watches.

**Fix.** If the connection can replace one with a `WATCH` in the block's shard, also at the node's previous process, its first block there is checked regardless of its watches.

**Tests.** `TestSecondWatchDoesNotHideALostWatch`, `TestRestartAffectsOnlyShardsWithAnEarlierWatch`.

**Cost.** The [needless refusals](bug-open_watch_fails_new_cluster_clients.md) include blocks with a `WATCH`.

**What remains.** If the client changes the slot's node between two `WATCH` commands, the new node sees an ordinary transaction. `TestSecondWatchDoesNotHideAWatchAtThePreviousOwner` is expected to fail.
A check there would refuse each cluster client's first transaction in every moved shard. That was not attempted. One `WATCH` command for all keys avoids the bug.
