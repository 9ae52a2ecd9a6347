# What slow reads wait for, and why a node collapsed from disk

**Problem.** At 70% of its peak, a node [missed both latency targets](read-latency-regression.md). From disk, staging stalled and writes timed out.

**Roofline.** Background work must fit into the other 30%, and that is less than it seems. The peak has the largest batches, a store of a third of the final size,
and three replicas per shard instead of four. Profiles on 2 cores, in percent of both, before any change:

| Case | Connections | Loop and write workers | Scheduler, peers | Copies, flushes, compactions | Collector | Idle, despite a backlog |
| --- | --- | --- | --- | --- | --- | --- |
| Cached | 54 | 20 | 8 | 6 | 0.4 | 9 |
| Disk | 50 | 14 | 5 | 8 | 0.9 | 20 |

Staging ran at half its rate in both. At the full 8.6 MB/s, compactions from disk need about 15%: 5 ms per MB, written 7 times.

## Method

`perf record` at 1 kHz, printed as one letter per core and millisecond; execution traces, summed by goroutine, state and blocking call; `gctrace`; and slow reads per second
beside collections and compactions. The traces come from a busy machine, and tracing itself holds a processor for up to 20 ms each second, so only their causes count.

The figures for single changes are **single runs of 15 or 18 s** on an idle machine with 32 cores, two or four clusters at once, each at 70% of its own peak. A factor of two in
a p99 is noise. The last section has the repeated comparison.

## Causes

| Cause | Evidence | Change | Gain alone |
| --- | --- | --- | --- |
| A read from the disk gave up its processor, waited for one of 64 permits, and then queued behind all requests. So did the 8 workers that read ahead for writes, and compactions. | A miss spent 1.8 ms in its call and 1.9 ms runnable. In overload, 8 workers then serve fewer writes than arrive. **This caused the timeouts.** | The failed `RWF_NOWAIT` read has already started the I/O, so a busy node repeats it after a timer (93eb379). | Peak on 2 cores: 19,300 to 27,900 and 21,500 to 30,800. Failed requests: 6 to 3,031 in five runs without it, none in three with it. |
| Copies ran at the link's rate up to 10 sublevels, and then waited for a compaction of up to 284 MB with a share of 3%. Its blocked time counted against that share, and it seldom became urgent, since Pebble's depth omits the files being compacted. Each sublevel adds about 2 µs to a read. | The timeline. **This caused the stalls.** | Compactions poll too, keep 5%, and count at most 1 ms of a slice (7f4d727). | Not separated. See the last section. |
| A new limit of 64 concurrent reads sent the others through the loop. | 53,000 such reads in one run; workers and completions took 1.5 s of a trace of 3 s. | They wait for a permit (3368d22). | 53,000 to 1,100 |
| The loop got as much spare time as each of a flush, a compaction and a copy, and those took their minimum share even during a burst. | The loop needs 17%, and its minimum was 10%. | Background work waits while the loop lags, and saves up pauses of 0.5 s. The loop keeps 20% (e21f9b1). | Not separated from the next two rows. Together, cached write p99 over its control: 49% to 21% on 2 cores, 34% to 21% on 4. |
| A collection takes 110 ms of CPU, a quarter of it for 3,000 stacks. The limit of 512 MiB made them twice as frequent as at 0cdcc34. | Cached on 4 cores, over 90% of the slow reads were in the 2 seconds with a collection. | Under steady load the heap may again grow by the cache's size (eac0539). | Two collections in 15 s to one in 18 s. Read p99 16 and 24 ms before; 8.2 to 9.8 after. |
| The frame decoder forgot its pool after the first frame. That is why pooling [gained half of what I expected](read-latency-regression.md). | 32% of all allocation from disk | 1aee86f | Frames are under 2% of allocation. |

eac0539 let a flood at the first collection raise the growth from 128 MiB to 2 GiB. It now rises at most fourfold per collection.
Copies also must not count as a [bulk load](bulk-load.md), which would put 16 sublevels under live reads.

**Idle cores.** Linux often queues both of the node's running threads on one core, and leaves the other idle for 10 to 20 ms, or 300 ms on a busy machine. Most gaps follow
a sync of the log, which hands its processor to another thread. More frequent syncs probably made that the other half of the regression; I did not bisect.

## Tried and dropped

| Attempt | Result |
| --- | --- |
| Syncs through `io_submit` and an `eventfd`, without any handoff | I expected the gaps to vanish. They became longer, probably because a handoff also ends one. CPU at the peak fell from 85-90% to 67-79%, and p99 was 17 to 48 ms against 18 and 32. |
| 3 or 4 processors on 2 cores | No idle time, and a cached peak of 82,500 instead of 55,000 to 73,000. But 70% of that is an overload: p99 181 ms. Under a CPU quota it would be throttled. |
| Memtables of 32 MiB, beyond a cache of 64 MiB | From disk on 2 cores: 299 and 388 ms. With staging stopped at 4 sublevels: 37 ms, but an invalid run. |
| A credit for copies: on saturated processors they get a sixth of the compactions' output, from 4 sublevels on. With it, a base level of 64 MiB (1372e51). | I expected a shallow level 0 and steady staging. From disk on 2 cores: 315, 642 and 2,576 ms at about 5.8 MB/s, all invalid. Without both: 70 ms at 8.6 MB/s. Reads search one more level, and credit still came in bursts. |
| That, with memtables of 16 MiB; and also earlier compactions and a loop share of 10% | 1,464 ms; 47 ms |
| A loop that never pauses on 2 cores | Write p99 19% over its control, read p99 48 ms |
| Less allocation | Not built. A write allocates about 10 KB, and no site has over 10%. The largest are inside the Raft library. |
| Ingesting small copies | Not built. Production's daily bytes are changes, which cannot be ingested, and the benchmark would have nothing left to compact. |
| Threads of low priority for compactions | Not built. On a busy machine, each collection would wait for such a thread to stop. |

## The runtime's workarounds

| Workaround | Without it | With it | Kept |
| --- | --- | --- | --- |
| Pauses (`yield`): cached read p99 on 4 cores, in runs with at most one collection | 141 ms (one run) | 5 to 44 ms (six) | yes |
| Blocking calls without a processor (`linkname`): peak in thousands a second. Cached on 4 cores; on 2; from disk on 4; on 2 | 110; 49; 45.6; 23.8 and 24.5 | 129 to 166; 67; 49.9; 24.8 to 29.7 | yes |
| The collector's tuner | Not run again. A live heap of 100 MB at 40 MB/s would be collected every 2.5 s. | Every 25 s, and each collection slows about 1% of the reads of 18 s. | yes |

`linkname` gains throughput in every comparison, but no latency.

## Is the peak sustainable?

It is optimistic: 5 s of a closed loop before staging, often without a collection. I expected a lower peak after staging, but one run from disk on a busy machine gave 20,400 against 17,900. I left the rate as it is, since any other
choice is easier. The benchmark now also reports the peak after staging, and `-load-rate` compares versions at one rate. Polling raised the peak from disk by half, and so made this target harder.

## Result

Three alternating pairs on the idle machine, beside one or two other clusters. The window was 18 s, with fewer shards for the same rate of staging.

| Case | Version | Peak, thousands a second | Read p99 ms | Write p99 ms, during / after staging | Staged MB/s | Failed requests |
| --- | --- | --- | --- | --- | --- | --- |
| Cached, 4 cores | 0cdcc34 | 133, 162, 154 | 19, 26, 7.7 | 388 / 271, 362 / 348, 310 / 347 | 8.6 | 0 |
| Cached, 4 cores | a52d064 | 131, 147, 166 | 44, 5.4, 12 | 322 / 272, 294 / 294, 309 / 295 | 8.6 | 0 |

**On 4 cores from the cache, writes meet their target. Reads meet theirs in four of six runs, counting those of single changes.** The other cases have no repeated comparison, and miss it:

| Case, one run each | Read p99 ms | Write p99 ms | Staged MB/s | Failed requests |
| --- | --- | --- | --- | --- |
| Cached, 2 cores, 47,000 a second | 44 | 337 / 279 | 8.6 | 0 |
| Disk, 2 cores, before the changes, 13,100 a second | 1,393 | 3,545 / 1,037 | 2.6 | 3,031 |
| Disk, 2 cores, settings of 7f4d727, 19,100 a second | 70 | 429 / 293 | 8.6 | 0 |
| The full benchmark of that case at 7f4d727, on a busy machine, 12,500 a second | 150 | 523 / 302 | 8.5 | 0 |

From disk on 4 cores, one run before the changes had 7.8 ms at 22,000 a second. Later variants had 36 to 2,736 ms at 24,000 to 35,000, and the final one was not run.

**The regression at 45,000 cached requests a second on 2 cores is not shown to be gone.** A comparison on the busy machine failed, because peaks were 28,000 to 56,000.
In that overload, read p99 was 721, 100 and 8,937 ms at 0cdcc34, and 2,279 and 19,186 ms at 7f4d727, the last with 52 failed requests. The loop's larger share takes time from reads.
