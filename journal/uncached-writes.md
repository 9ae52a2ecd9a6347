# Writes to records that are in no cache

**Problem.** A write reads the record that it replaces. One worker applied all entries, so a node made one disk read at a time, and every
other shard waited behind those reads.

**Roofline.** Direct random reads of 12 KiB on three 8-core virtual machines: 8,600 to 14,500 a second one at a time, 21,000 to 47,000 with
24 at once, and 30,000 to 73,000 with 96. A sync beside them took 0.6 to 5.7, 3.0 to 9.5 and 9.3 to 17.5 ms. The benchmark's three nodes share
that disk, and a write waits for two syncs. So the disk's last third of throughput costs other shards more than a tenth of their 64 ms.

| Option | Verdict |
| --- | --- |
| Apply shards in parallel | One busy shard still reads one record at a time. It is used for [entries that may run long](work-bounds.md). |
| Read every entry's keys when it is appended | A hand-over for each write, also when all is cached. It misses hash fields and tokens. |
| Ask the store whether a record is cached | Only the kernel knows for the page cache. |
| **Time the entries. If they wait, execute the queued ones concurrently on batches that are discarded** | Chosen. It covers every command, and costs a clock reading per entry otherwise. |

## Tuning

`BenchmarkUncachedWrites` with 300 MB, two alternating rounds on one machine. Writes a second, and the other shard's median in ms (65 when idle):

| Workers | 1 shard | 300 shards |
| --- | --- | --- |
| 8 | 11,500 and 13,500; 72 and 70 | 7,700 and 7,300; 82 and 82 |
| 16 | 10,100 and 10,700; 81 and 79 | 8,000 and 7,700; 93 and 97 |
| 32 | 9,800 and 11,000; 83 and 83 | 7,800 and 8,500; 110 and 107 |

I had started with 32. With 8, a disk whose reads take 1 ms allows 8,000 such writes a second, by calculation.
One slow entry in 32 first counted as uncached. Cached `SET`s then took 88, 93 and 74 µs against 85, 86 and 85 without the timing, which
is not resolved. I raised it to one in 8, since preemptions look like waits.

## Result

0cdcc34 against 65d8dee, which also has other changes to the store. Three alternating pairs on one machine per row; at 3 GB, one pair on each of three machines.

| Data | Writes a second, old | New | Other shard's median in ms, old | New | New, above idle |
| --- | --- | --- | --- | --- | --- |
| 30 MB, 1 shard (partly cached) | 18,500, 16,500, 23,500 | 29,200, 22,400, 30,500 | 106, 112, 91 | 74, 81, 76 | 14, 20, 18% |
| 300 MB, 1 shard | 7,500, 6,600, 5,800 | 14,100, 12,500, 13,100 | 375, 412, 510 | 69, 70, 71 | 7, 9, 10% |
| 300 MB, 300 shards | 3,900, 2,600, 3,200 | 5,400, 5,700, 6,300 | 743, 890, 880 | 86, 82, 83 | 33, 24, 26% |
| 3 GB, 10 shards | 1,800, 4,300, 2,700 | 8,900, 13,600, 6,400 | 1,079, 594, 902 | 73, 70, 76 | 14, 11, 19% |

At 3 GB, three reads per write are 57%, 97% and 92% of what those disks gave with 24 reads at once. **The target of 10% for other shards is met
in one row of four.** A disk per node was not measured. One command with many uncached keys still reads them one at a time.

## Many entries of one shard

At 30 MB the disk was not the cause. Timing the other shard's task on a busy machine showed a median of 8 ms from its commit to its result, against 0.2 ms when idle.
It waited for a job with 256 entries of the busy shard, and then shared a job with the next 256. A task of more than 32 entries now gets its own worker, which made that 1 ms.

Alternating runs on an idle machine with 32 cores, where the idle median is 63 ms:

| Data | Writes a second, before | After | Other shard above idle, before | After |
| --- | --- | --- | --- | --- |
| 30 MB, 1 shard | 33,600, 36,400, 34,100 | 30,500, 29,400, 36,100 | 19, 18, 20% | 5, 7, 4% |
| 300 MB, 10 shards | 14,600, 18,200 | 15,200, 17,500 | 8, 11% | 10, 8% |
