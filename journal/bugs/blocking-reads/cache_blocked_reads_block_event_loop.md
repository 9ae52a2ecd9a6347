# Blocked reads at a leased cache blocked the node's event loop

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** 1,000 reads of 200 streams each, beside 1,500 writes a second to other keys, stopped all shards of the node for 12 s or more. In two of five runs the watchdog ended it.

**Cause.** A read of over 128 keys overlapped every entry, and a cache repeats overlapping reads on the event loop. Its limit counted no lookups, and started again with each update.

**Fix.** Such a read [lists its keys](blocked_reads_of_129_streams_stall_writes.md). The caches of a node share a budget of 200,000 lookups a second on the event loop, and run no large read there.
Beyond that, a read runs again on a worker. The longest pause of another shard was then 0.18 s.

**Cost.** A read that runs again on a worker misses an entry that is deleted at once.

**Test.** `TestCacheBoundsTheRepetitionsOfReadsWithManyKeys`.
