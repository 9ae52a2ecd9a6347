# Writes with large unread replies exceed the memory bound

Status: open

**Found by.** The developers (models), in [the work on reply memory](reply-memory.md).

**Symptom.** 500 connections pipeline a block of `INCR` and an `MGET` of 7 MiB, and read nothing. A node took 1,745 MiB, against a bound of 1,536 MiB.
With one shard that no longer reproduced, also not with 50749f6 (783 to 1,287 MiB in five runs). With 40 shards it does.

**Cause.** The clients' buffers stay at or near their 512 MiB. But every replica builds each reply, and first reads its values ahead: a follower allocated 22 GB in 8 s, nearly all for copies of records.
The rest of the peak is garbage, whose amount depends on the collector's pacing, and the cache.

**Failed attempts.** Peak resident MiB of the largest of three nodes, with 40 shards, on a machine with a load of about 60:

| Build | `GOMAXPROCS=4` | `GOMAXPROCS=32` on 4 cores |
| --- | --- | --- |
| 50749f6 | 1,282 to 1,342 (3 runs) | 2,346 and 2,645 |
| Reading ahead stops after 512 KiB, and replies grow by doubling | 1,556 to 1,685 (3 runs) | 1,625 to 1,807 (3 runs) |
| Also 128 MiB of heap growth in a burst, and three quarters of the budget for pipelined writes | 1,404 to 1,552 (3 runs) | 1,730 to 2,108 (3 runs) |

Neither kept the bound, and both raised the peak with 4 processors, probably because more replies arrived before their deadline. Both were undone.
A fix probably has to stop followers from building replies, which a new leader needs for repeated writes.

**Workaround.** Keep large reads out of blocks that write. `GOMEMLIMIT=900MiB` held the second build at 1,186 and 1,245 MiB with 4 processors.

**Test.** `TestUnreadRepliesOfWritesStayWithinTheMemoryBound`, an expected failure. It needs `-bounds`, because it saturates the machine.
