# Idle stream waits block shard

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** 20,000 idle `XTAIL tag BLOCK 0 STREAMS {acme}inbox:N $` waits on distinct streams of one shard, at one node. The client renews a wait after its
error.

**Symptom.** Waits keep ending with UNAVAILABLE (about 80,000 errors in 35 s), and 51% to 69% of plain SETs to that shard at that node get `UNAVAILABLE ... too
many requests are pending for this shard`. With 9,000 waits, the waits fail too (9,213 errors in 50 s; SETs were not tried). Forwarded GETs succeeded.

**Cause.** Blocked reads count as pending requests of their shard. - internal/replication/replica/serve.go:52: `len(q.reads) >= maxShardRequestCount` (8,192)
includes reads in phase `blocked`. By the code, this limit is per replica, so waits forwarded by all nodes add up at the lease holder. -
internal/router/operation.go:19,120: `shardLimit` (16,384) includes operations with BlockFor, and then refuses writes, also the XADD that would end a wait.

**Proposed fix, not checked.** Count blocked reads separately in both layers, up to the documented 50,000 per node, and index them by key hash (processReads and
finishEntry visit all of them per event).

**Test.** `test/knownbugs/testdata/idle_stream_waits_block_shard.py`, which is expected to fail. No fix has been attempted.
