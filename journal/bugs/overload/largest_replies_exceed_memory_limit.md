# Writes whose replies hold the largest values exceed a small memory limit

Status: fixed

**Found by** an independent check (a model), which ran the workload of [an earlier bug](unread_replies_exceed_memory_bound.md) with the value limit of 4 MiB.

**Symptom.** 500 connections pipeline a block of `INCR` and an `MGET` of two such values in 40 shards, and read nothing. All three voters exceed `GOMEMLIMIT=1GiB`, so a cgroup with that limit would probably kill them together.

These are the peak resident MiB of the largest node after 16 s, on a machine with a load of 90 to 140:

| Build | `GOMAXPROCS` | Values of 4 MiB | Of 1 MiB |
| --- | --- | --- | --- |
| With cgo | 4 | 980 | |
| With cgo | 24 | 1,448 to 1,575 (5 runs) | 922 and 981 |
| With cgo and `MALLOC_ARENA_MAX=2` | 24 | 1,178 | |
| Without cgo | 24 | 1,244 and 1,325 | |

**Cause.** The live heap is about 500 MB. Every voter builds each reply, and that garbage probably outruns the collector, as in the earlier bug. With cgo, Pebble also allocates
its blocks with `malloc`, which the runtime does not count, and glibc's arenas held about 500 MB in one sample.

**Failed attempts.** Limiting `heaplimit` to the runtime's limit changed nothing with cgo, nor did fewer scan workers. Limiting it to three quarters of that, and also waiting before a reply's first large value,
gave 1,121 and 1,148 MiB without cgo. That still exceeds the limit, and delays other shards' writes more often.

The [leak of batch buffers](../storage/large_writes_leak_batch_buffers.md) is not the cause: without it, one run of the first configuration with 24 processors peaked at 1,539 MiB.

**Fix.** There were two causes. glibc raises its `mmap` threshold to the largest freed block, so each thread's arena kept blocks of megabytes. The store now fixes that threshold at 256 KiB.
And the wait for the collector ended after 100 ms, and did not cover the copies of stored values. Above 70% of the runtime's limit, each copy of a value of 1 MiB or more, and each large reply, now waits for a whole collection.

| Build, with 24 processors and a load of about 80 | Peak resident MiB |
| --- | --- |
| With cgo, and only the threshold | 964 |
| With cgo | 797 and 837 |
| Without cgo, before | 991 to 1,036 (3 runs) |
| Without cgo | 721 and 764 |

**Reopened by a wrong test.** The test then saw 1,047 to 1,103 MiB on an idle machine. But the development cluster replaced the test's `GOMEMLIMIT` by a third of the machine, about 41 GiB.
A heap profile showed 358 MiB of unsent replies, where a limit of 1 GiB allows 128. The test now sets the limit through an option, and asserts that a node has it. The figures above are from a script with the right limit.

**Margin.** With the right limit, a profile showed 306 MB of records and replies of writes that no budget counted, because 16 workers apply at once. A write above 2 MiB now needs one of the permits, of which
there is one per 256 MiB of the limit, and that figure fell to 113 MB. The heap's ceiling is also 128 MiB lower.

| Peak resident MiB with cgo, 24 processors and a load of 70 to 120 | Before | After |
| --- | --- | --- |
| The test (2 runs each) | 785 and 796 | 666 and 671 |
| The script (2 runs each) | 777 and 811 | 686 and 729 |
| The script, with a collector that runs only at the ceiling or the runtime's limit, from 3 s on | 849 | 700 |

**Cost** (reasoned). With cgo, each uncached block above 256 KiB is mapped and unmapped. Near the limit, large reads and the entries behind them wait for a collection.
With a limit of up to 4 GiB, a large write can wait up to 1 s for its permit, and delays the entries on its worker. No run used a real cgroup or an idle machine.

**Test.** `TestUnreadRepliesOfWritesStayWithinTheMemoryBound` runs this workload with `-bounds`. `TestReadsOfLargeValuesLeaveNoMemoryInTheAllocator`, `TestCollectAboveCeilingFreesGarbage` and `TestOnlyALargeWriteWaitsForAPermit` cover the rules.
