# An ioredis Cluster lost its WATCH when its region's only node restarted

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With the guide's options, the node restarted between `WATCH` and `MULTI`. All 10 blocks then overwrote a conflicting write.

**Cause.** The [count of open watches](reconnecting_ioredis_cluster_loses_watch.md) is empty after a restart, and the map of a region with one node never changes.

**Fix.** A node's start counts as the loss of a connection with a `WATCH`. For a minute, it also recognizes such a client's handshake before any client has fetched the map.

**Test.** `TestRestartedOnlyNodeRunsNoBlockWithoutItsWatch` failed before the fix, and with only its first part.

**Cost.** Reasoned: in that minute, a new connection's first block without a `WATCH` gets `UNAVAILABLE` in each shard where such clients use `WATCH`.
That includes a standalone ioredis client with RESP3 and without `maintNotifications`.
