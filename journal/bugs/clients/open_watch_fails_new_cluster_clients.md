# An open WATCH fails the first block of new cluster clients

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** Without a fault, an ioredis `Cluster` left a `WATCH` open in one shard. The blocks of all 20 new clients in another shard got `UNAVAILABLE`.

**Cause.** The [check of a new connection](reconnecting_ioredis_cluster_loses_watch.md) used one count of open watches per node, and a node's start counted as a lost `WATCH` in every shard.

**Fix.** A `WATCH` counts only in its shard. An open one must be older than the new connection, and one that has ended with its block, `UNWATCH` or `QUIT` does not count.
After its start, a node probes a shard before it marks it: a shard without a mark had no `WATCH` at the previous process.

**Tests.** `TestOpenWatchAffectsOnlyItsShard`, `TestWatchThatEndsAfterAConnectionStartsIsNotLost`, `TestRestartAffectsOnlyShardsWithAnEarlierWatch`.

**Cost.** For two minutes after a node's start, a shard's first `WATCH` needs one more write. Closed connections are recorded in 4,096 buckets, so one can affect another shard for a minute.

**What remains.** A new connection's first block is refused while another client's older `WATCH` is open in the same shard, because the node cannot distinguish that from a connection whose end only the client has seen.
`TestNewClusterRunsABlockInTheShardOfAnotherClientsWatch` is expected to fail. It is also refused for a minute after such a connection closes without `QUIT`, and after a node's start in shards that were marked already.

**Rejected.** Comparing the clients' hosts would lose updates behind a proxy or NAT with several addresses, and an age limit would lose them after a long partition.

**Outcome.** The watch marks and the delays after a slot change gave way to [one table of libraries](../../client-contract.md). `TestSlotChangeDoesNotAffectASharedConnection` replaces the tests above.
