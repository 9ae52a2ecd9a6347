# A shard refused every retry of a block for a minute

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** After a node was added, a connection that had sent blocks to 1,100 shards got `UNAVAILABLE` 277 times in a row.

**Cause.** With 1,024 recorded shards, [the check for a lost `WATCH`](ioredis_cluster_loses_watch_when_node_is_added.md) took every further block for a
first one.

**Fix.** A full record is emptied.

**Test.** `TestRefusedBlockSucceedsAfterBlocksInManyShards`.

**Cost.** Such a connection can be refused once more per 1,024 shards.
