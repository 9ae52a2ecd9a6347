# The UNWATCH of an ioredis Cluster misses its node

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** After `WATCH` and `UNWATCH`, 44 blocks in other shards got `EXECABORT`. 50749f6 has this bug too.

**Cause.** `UNWATCH` has no key, so ioredis sends it to a master, usually not the node of the `WATCH`. The remaining watch makes the next block of another shard `CROSSSLOT`.

**Fix.** None. That node receives the same bytes as for a transaction across shards, so discarding the watch would run such a block unchecked. Nothing identifies a client across its connections, so the node that gets
`UNWATCH` cannot forward it. The failed block clears the watch, so a retry succeeds.

**Failed attempt.** A `Cluster` got `UNAVAILABLE` instead of that `CROSSSLOT`. The application still saw `EXECABORT`, because the error precedes `EXEC`. A real transaction across shards got the retryable error in
all of 20 attempts, so moving it to `EXEC` would cause endless retries.

**Test.** `test/knownbugs/testdata/ioredis_cluster_unwatch_misses_its_node.py`, which is expected to fail.

**Cost.** None.

**Outcome.** With [one table of libraries](../../client-contract.md), the `WATCH` of this client gets an error, and its block aborts. `TestWatchOfASharedConnectionIsRefused` replaces the tests above.
