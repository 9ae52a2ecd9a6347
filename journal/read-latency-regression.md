# Why read latency was worse than in the first release

**Problem.** `BenchmarkReadLatency` [had become worse](runtime-ablations.md) than at 0cdcc34. From disk, thousands of requests failed and staging stalled.

**Roofline.** At 70% of the peak, all background work must fit into the other 30%. From disk, a node on 2 virtual cores never used more than
about 77% of them. `/proc/stat` showed the rest as idle even with a backlog, probably because each miss hands its processor to another thread. That leaves
0.46 cores. At 0cdcc34, compactions and flushes alone take 0.24, since each staged byte is compacted 7 to 9 times, and each sublevel makes reads dearer.

## Method

Unless stated, a figure is one run on an 8-core virtual machine, with 2 cores for the node. Eight ran at once. **Their peaks from disk ranged from 10,000 to 34,000 a
second, and changed by half within minutes on one machine.** So counts and profiles explain more than the percentiles do. I took no execution trace and did not bisect.

## Causes that were fixed

| Cause | Evidence | Change | Gain alone |
| --- | --- | --- | --- |
| Each of the 8 workers that [read ahead](uncached-writes.md) needed an iteration of the loop for its next entry. With iterations of 20 to 100 ms, that allows 80 to 400 writes a second, of 700. | Writes averaged 1 s while the median read took 6 ms. A test in virtual time reproduces it. | A worker chooses its next task itself (4425cac). | Failed requests in six runs with assorted options: 1,973 to 26,957 before; 0, 0, 0, 3, 14 and 429 after. Later runs failed again: see below. |
| `go build` enables cgo if it finds a C compiler, and Pebble's caches are then outside the heap. dbc0226 assumed the opposite, which holds for the build of `benchmarks/peers`. | The live heap is about 100 MB. A collection takes about 80 ms of CPU. | dbc0226 is reverted (fdd6241). | Cached: 12 collections to 2 or 3. 0cdcc34 has 1 or 2, because its growth was not limited to 512 MiB. The p99 is not resolved. |
| Bulk frames, change lists and the record cache's list of writes were allocated for each chunk. | 36% of an allocation profile | Pools (2d139ad) | Bytes allocated per request: 750 to 820 in four runs, to 640 and 700. I had expected twice that gain. The p99 is not resolved. |

## Tried and dropped

None of these was committed. All but the first have the fix of reading ahead.

| Attempt | Result |
| --- | --- |
| No reading ahead | 7,567 and 26,957 failed requests |
| A base level of 64 instead of 256 MiB with a small cache | Compactions wrote 3.9 instead of 6.2 bytes per flushed byte. But reads search one more level: p99 75 to 149 ms, and staging was no faster. |
| With it: memtables of 16 MiB; tables of 2 MiB; 3 processors on 2 cores | 83; 75; 216 ms |
| Index blocks of 128 KiB, as at 0cdcc34 | 54, 73 and 2,695 ms |
| Staging slows gradually from 4 sublevels, instead of stopping at 10 | 55 to 1,425 ms, at under half the staged bytes. Most runs were invalid. |
| Compactions keep 10% and 20%, instead of 3% and 10% | 52 ms once; with other changes 8 to 1,018 |
| Urgent compactions keep 5% | 130 ms |
| Compactions read without giving up their processor or waiting for a permit | In overload they wrote 10 instead of 0.4 to 6 MB/s. 157 and 371 ms. |
| That, and urgent compactions never pause | With loop shares of 10% to 100%: 14 to 47 MB/s, but 103 to 8,495 ms, and failed requests in 14 of 16 runs |
| Those reads, buffers of 1 MiB, writeback every 4 MiB, and reading ahead after one wait of 2 ms | At 11,500 a second: 5 ms on a machine with a peak of 34,000, and 47 on one with 19,000 |
| A busy node waits 5 or 10 ms before a sync, for larger batches | Cached: 28 to 117 ms, and slower writes without staging |
| The loop keeps 20% instead of 10% | Cached at 45,000 a second: write p99 368 and 374 ms instead of 568, or 5% to 30% above the control. Read p99 46 and 65 instead of 43. Worth a test on a steady machine. |
| No collection at all (`GOGC=1500`), as a bound | Cached: 13.5 ms |

## Result

**Both targets are missed, and the regression is only partly removed.** 0cdcc34 against 8edaaa7, three alternating pairs on each of two 8-core EPYC virtual machines per case:
`go test ./test/scale -run '^$' -bench ReadLatency/CASE -benchtime 1x -binary BINARY`. The test was that of 2afee3f, changed to print the figures of invalid
runs and to accept a fixed rate. An asterisk marks an invalid run: copies arrived in under 27 of the 30 seconds. No answer was wrong.

| Case | Version | Read p99 ms | Write p99 ms, during / after staging | Failed requests |
| --- | --- | --- | --- | --- |
| Cached, 70% of 72,000 to 91,000/s | old | 13, 13, 51; 38, 106, 50 | 415 to 725 / 283 to 674 | 0 |
| Cached, 70% of 52,000 to 85,000/s | new | 5.3, 43, 307; 43, 73, 33 | 352 to 1,054 / 267 to 638 | 0 |
| Disk, 70% of 15,000 to 18,000/s | old | 2,949\*, 112\*, 77; 55, 77\*, 46\* | 1,033 to 2,656 / 280 to 2,535 | 21,738, 1,012, 0; 0, 0, 0 |
| Disk, 70% of 15,000 to 21,000/s | new | 151\*, 95\*, 94; 103\*, 172\*, 383\* | 1,091 to 2,470 / 274 to 1,845 | 723, 0, 0; 96, 1,324, 0 |
| Cached, 45,000/s | old | 11, 7.9, 42; 6.9, 15, 10 | 325 to 508 / 275 to 402 | 0 |
| Cached, 45,000/s | new | 20, 123, 62; 43, 31, 30 | 515 to 641 / 273 to 302 | 0 |
| Disk, 11,500/s | old | 126, 29, 29; 32, 30 | 429 to 2,558 / 261 to 1,406 | 66, 0, 0; 0, 0 |
| Disk, 11,500/s | new | 54, 10, 814; 52, 20 | 331 to 3,668 / 255 to 687 | 0, 0, 9,107; 0, 0 |

One run of each version in the last two rows did not start, because a port was in use. The runs with 4 cores on an idle machine were not repeated.

## What remains

- **Cached, at the same rate, the new version was slower in all six pairs:** a median of 37 against 11 ms. It has two collections instead of one, and uses 87% of its cores instead of 83%.
  In profiles of 20 s, the log's writes take 2.0 instead of 1.3 CPU-s, probably from more and smaller syncs. Lookups in Pebble take 0.8 CPU-s although the records fit the cache; I did not find why.
- **From disk, both versions overload on these machines.** Level 0 deepens and reads get dearer, while each blocking call of a compaction queues behind those reads. Staging stops at
  10 sublevels, and writes reach their deadline of 1.8 s. No division of the CPU time helped. Small copies would have to cost less compaction, for example by ingesting them too, which was not tried.
