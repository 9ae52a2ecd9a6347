# Writes with large unread replies exceeded the memory bound

Status: fixed

**Found by** the developers (models), in [the work on reply memory](../../reply-memory.md).

**Symptom.** 500 connections pipeline a block of `INCR` and an `MGET` of 7 MiB in 40 shards, and read nothing. A node took up to 2,645 MiB, against a bound of
1,536 MiB.

**Cause.** Garbage, not buffers. Reading ahead copied every large value, and each reply was regrown and then copied into the cache of results. The collector
counts what is allocated during a cycle as live, so each cycle raised the next goal, and the runtime hardly slows the allocation of buffers without pointers.

**Fix.** Reading ahead stops after 512 KiB, replies grow by doubling, and the cache shares large results. While collections are under 2 s apart, the least live
size of the last eight limits the heap. A write whose reply grows beyond 2 MiB waits up to 100 ms per doubling while the heap exceeds that limit.

**Test.** `TestUnreadRepliesOfWritesStayWithinTheMemoryBound`, which needs `-bounds`; `TestPrefetchStopsAfterALargeRecord`,
`TestRapidCollectionsDoNotRaiseTheHeapLimit`.

**Failed and rejected attempts.** Two earlier attempts only reduced the allocation and the growth between collections, and reached 1,807 and 2,108 MiB.

**Cost.** Those waits also delay the writes of other shards on the same worker, and a quickly growing heap is collected more often (neither measured). A larger
`--cache-mib` still allows more garbage, as documented.

Peak resident MiB of the largest of three nodes after 12 s, on 3 or 4 cores of a machine with a load of 100 to 140:

| Build | `GOMAXPROCS=4` | `GOMAXPROCS=32` |
| --- | --- | --- |
| Before | 857 | 2,128 and 2,152 |
| Reading ahead and doubling | 1,433 | 1,404 |
| Also shared results and the limit | 1,013 and 1,032 | 1,332 to 1,661 (5 runs) |
| Also the wait | 975 | 1,099 to 1,377 (6 runs) |

Those runs used `--cache-mib=64`. With the default cache, the test still failed 4 of 4 runs, until the clients' buffers also counted against the growth within that limit. It then passed 6 of 6 with `GOMAXPROCS=32` on 3 cores.
