# The UNWATCH of an ioredis Cluster misses its node

Status: open

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** After `WATCH` and `UNWATCH`, 44 blocks in other shards got `EXECABORT`. 50749f6 has this bug too.

**Cause.** `UNWATCH` has no key, so ioredis sends it to a master, usually not the node of the `WATCH`. The remaining watch makes the next block of another shard `CROSSSLOT`.

**Fix.** None was attempted. That node receives the same bytes as for a transaction across shards, for which a retryable error would cause endless retries. The failed block clears the watch, so a retry succeeds.

**Test.** `test/knownbugs/testdata/ioredis_cluster_unwatch_misses_its_node.py`, which is expected to fail.

**Cost.** None.
