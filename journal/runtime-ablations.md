# What the pauses, the blocking calls and the collector's tuning gain

**Question.** Three workarounds for the Go runtime came from the work on [read latency](read-latency.md). Which still gain more than the noise?

## Read latency

`BenchmarkReadLatency -server-cores 4` on an idle machine with 32 cores. Both cases ran at once, on 16 cores each and one disk.
Staging gives shards a distant reader, so the control for writes is the same load after staging. Before it, their p99 is about 100 ms.

| Version | Cached: read p99 ms | Write p99 ms, during / after staging | Disk: read p99 ms | Write p99 ms |
| --- | --- | --- | --- | --- |
| 0cdcc34 | 7.4 | 349 / 323 | 20 | 365 / 349 |
| a7d9e48 | 15, 19 | 402 / 307, 395 / 360 | invalid, 236 | 1,691 / 285 |
| without pauses | 40 | 323 / 283 | 37 | 492 / 266 |
| with ordinary system calls | 13 | 371 / 288 | invalid | |
| with `GOGC=100` | 13 | 359 / 277 | invalid | |
| 1ac6c27, with heap growth of 1 GiB and earlier urgent compactions | 31, 32, 19 | 406 / 324, 560 / 312, 412 / 311 | 37, 8,782, invalid | 605 / 301, 1,799 / 392 |

In an invalid run, copies arrived in only 18 to 23 of the 30 seconds. The two slowest runs had 3,909 and 27,012 failed requests.

**The targets are missed, and every new run is worse than the one of 0cdcc34.** I did not find the cause. Ingestion does not help: the node's
own shards have 150 KB, and the copies 360 KB. In the invalid runs, compactions wrote 21 to 33 MB/s instead of 80. I guessed that sublevels stop
staging before the depth of level 0 makes compactions urgent. Counting sublevels as urgent did not end the stalls, so I left it out. Untested:
the smaller base level of a small cache, and the flushes that now follow an ingestion.

## Verdicts

| Workaround | Evidence | Kept |
| --- | --- | --- |
| Pauses (`yield`) | The table. On 2 cores from disk at half the peak, 8% of the reads were slow with them, and 35% and 55% without. | yes |
| Blocking calls without a processor (`linkname`) | No gain in read p99 or in SET. At the production rate, in [turns](production-rate.md): 226 µs per request with them, 244 and 248 without. Three plain pairs showed the opposite, under a drift of 30%. The peak from disk on 2 cores was 15,000 to 17,200 a second in six runs with them, and 13,900 and 13,800 without. | yes |
| More heap growth on a busy node | No gain in read p99, in SET, or at the production rate (226 against 237 µs). Without cgo, Pebble's caches are on the heap, so the default already allows about as much. 1 GiB halved the collections, but not the p99, and its page faults made SET 6% to 9% dearer. It was last in a1604f8. | no |
| No periodic collection on an idle node | Not measured again. With 50,000 replicas a collection [takes 0.6 s](idle-cpu.md), or 0.5% of a core if it ran every 2 minutes. | yes |
