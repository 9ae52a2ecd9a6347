# Writes whose replies hold the largest values exceed a small memory limit

Status: open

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

**Test.** `test/knownbugs/testdata/largest_replies_exceed_memory_limit.py` is expected to fail.

**Workaround.** Read large values outside blocks that write, or leave the nodes 1 GiB more than `GOMEMLIMIT`.
