# Read latency at 70% of the peak

**Goal.** A p99 under 10 ms at 70% of the peak throughput, during staging and compaction. **It is missed.**

## The benchmark

`BenchmarkReadLatency` in `test/scale` gives the measured node cores of its own, and [first-release-results.md](first-release-results.md#reads-under-load)
describes it. Two choices make it strict:

- The peak is a closed loop without staging, so it has the largest batches and no background work.
- In 33 s, 1,750 shards are given a reader in another region, and the node is offered 270 MB of copies. It was 1,200
  shards and 150 MB in 23 s, until some runs of that size had no compaction or no garbage collection.

A leader's read waits only for a committed write to its key. Reads at a follower, which can wait a round trip, are not measured.

Every completed run without a profiler, on a virtual machine with 32 cores. Other work loaded it during the runs on 2
cores, and little during those on 4. In the first row, the node reached only 62% CPU at its peak, so something else limited it.

| Case | Cores | Peak per second | Node's CPU | Staged MB/s | Compacted MB/s | Collections | p50 ms | p99 ms | p99 ms before staging | Writes' p99 ms |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| cached | 2 | 31,700 | 64% | 3.8 | 7 | 1 | 2.6 | 210 | 23.0 | 1428 |
| cached | 2 | 52,100 | 92% | 6.6 | 11 | 1 | 1.3 | 36 | 29.5 | 892 |
| cached, at 50% of the peak | 2 | 51,800 | 79% | 8.6 | 10 | 1 | 0.9 | 11 | 8.6 | 421 |
| cached, before the pauses of the loop and the work on the collector | 2 | 45,100 | 96% | 8.6 | 6 | 11 | 85.4 | 340 | 16.1 | 466 |
| disk | 2 | 12,600 | 77% | 8.6 | 38 | 8 | 2.1 | 70 | 3.9 | 1102 |
| page_cache | 2 | 28,800 | 94% | 3.3 | 40 | 6 | 1.9 | 106 | 5.4 | 715 |
| page_cache | 2 | 28,800 | 92% | 3.5 | 28 | 6 | 6.7 | 212 | 92.3 | 794 |
| cached | 4 | 107,500 | 79% | 8.6 | 17 | 2 | 0.6 | 23 | 5.4 | 422 |
| disk | 4 | 27,600 | 77% | 8.6 | 50 | 9 | 1.2 | 32 | 4.2 | 888 |
| page_cache | 4 | 48,700 | 84% | 8.6 | 81 | 11 | 0.6 | 26 | 2.2 | 467 |

The node sends under 0.5 MB/s of copies, so this measures receiving them. With a large cache, compaction comes in bursts.

## Method

Go's execution trace pushed a node at 85% CPU into overload (p99 1,080 ms). What worked was `perf record` at 1 kHz on the
node's cores, printed as one letter per core and millisecond, beside a separate process that timed `PING` by the kernel's
receive timestamps. That probe was slow when the generator's reads were, so the figure is not the generator's lag.

The figures below are single diagnostic runs, most of them on the smaller benchmark, on 2 virtual cores of an overloaded
machine, usually with `perf` running. One build gave 67, 92 and 167 ms, so only factors above three mean anything.

## What reads waited for

| Cause | Change | Gain |
| --- | --- | --- |
| Compaction took a fifth of two cores in slices of 10 ms, and the queue grew without bound. | It pauses while no processor is idle. | p99 3,457 to 117 ms |
| The log's `fdatasync` held a processor for 1.2 s of 3 s. The runtime takes one back only if its monitor sees the call twice, and the monitor slows to 10 ms. | The call gives its processor up first. | 0.05 s of 3 s |
| So did reads from the disk, deletions (up to 16 ms) and `sync_file_range`. | The same. A read first tries `RWF_NOWAIT`, and at most 64 threads wait for the disk. | Peak from disk on one core 4,600 to 7,500/s |
| Pebble writes tables in 4 KiB and logs in 32 KiB. After each call, the writer may queue for a processor. | Buffers of 256 KiB | With 64 KiB: 18,000 calls and 625 ms to 2,900 and 285 ms in 6 s. With the pauses, slow log writes in a preload on one core: 6 to 0. |
| A staged byte was allocated ten times. | Pools of buffers | 1,590 to 700 MB in 12 s, and 7 to 3 collections in 6 s |
| A garbage collection takes 130 ms of CPU, and leaves a queue for 0.2 to 2 s. | On a busy node the heap may grow by `--cache-mib`. That costs as much memory. | 6 collections in 15 s to 0 or 1 |
| Stacks were 27% of a collection. | A connection's second goroutine exists only while it has work. | 6,100 to 3,100 goroutines; 21% |
| Reads allocated a demand counter, and then assisted the collector under its mutex. | The maps are reused. | Such assists were half of all. Not measured afterwards. |
| The event loop, bulk jobs, checkpoints and flushes ran for 3 to 15 ms. | They pause too. | Next section |

## Pauses

Go has no priorities, and polls the network only on a processor with nothing to run. `runtime.Gosched` therefore never
lets a new request in, and `time.Sleep` leaves the processor idle for up to a millisecond. `internal/yield` instead waits
for a pipe that is already readable, which forces a poll. After each 0.3 ms of work it repeats that until a round takes
under 0.5 ms. A timeout leaves each kind of work a minimum share, so nothing starves.

| Version | p99 ms |
| --- | --- |
| One poll per pause, at most 2 ms; the loop keeps 40% of all processors | 67, 92, 167 |
| Pauses last until the backlog is gone; the loop keeps 25% | 145, and 174 without any collection |
| The loop keeps 10%, and may pause for 100 ms an iteration. Cheaper writes landed at the same time. | 18, 55 |
| It also pauses after every 16 shards of a batch, and a checkpoint while it sorts | 11 without a collection, 74 with one |

I expected the first two to be enough. But the loop needs 18% to 20%, so a minimum share above that never restrained it.
On one core at 25% of the peak, with tables on disk, the second version and the file changes took the p99 from 165 to 33 ms.

The costs arise only while no processor is idle:

- The p99 of writes rose from about 400 ms to between 600 and 1,100 ms.
- Staging slows, from 8.7 MB/s to between 5 and 7. That is backpressure: credit stops while chunks are unwritten.
- Compaction keeps 3% of the processors, and 10% each for up to three from 6 sublevels on. Staging waits from 10
  sublevels, which bounds the deferred work.
- A read of a key whose write is committed but not applied waits for the loop, and so for its pauses. Such reads were up to
  0.4% of all, and would be more with very busy keys.

Under saturating reads, a mass failover would get only the loop's minimum share. So the loop does not pause from 256
campaigns or votes in 2 s. That combination was not measured.

A flush that always paused stalled writes during a preload on one core. It now stops pausing once a second memtable is full.

## Tried and dropped

- **Asynchronous `fdatasync`** (`io_submit` and an `eventfd`), to avoid handing the processor to another thread. Idle time
  under a backlog fell from 7-9% to 3%, but was 3-4% in the next runs without it, and the p99 was 216 ms.
- **A generator that polls and never sleeps:** 94 ms, within the noise.
- **Collections that start early,** so that nothing assists them (forced, as a test). Each then lasted 200 ms instead of
  70, in slices of up to 14 ms, and reads were slow throughout.
- Not tried: threads of low priority with a larger `GOMAXPROCS`. A goroutine cannot choose the thread of the collector.

## What remains

1. **Slack.** At 70% of the peak, the node uses 90% to 95% of two cores. Connections take 54% instead of 46%, and the
   loop 20% instead of 9%: batches are smaller, and members change. Once a queue exceeds 40 ms, delayed acknowledgements
   add packets, so it drains slowly. On one core, this much staging does not fit into 30% at all.
2. **Garbage collection.** One in 30 s is enough to miss a p99. The node still allocates 30 MB/s, for writes and peers' frames.
3. **This machine.** Its kernel left one of the node's cores idle for 10 to 35 ms, several times a second, while the other
   ran two of its threads. The host delayed 5% of a sleeping thread's time by 2 to 8 ms.
4. **The first use of a huge page** of the record cache takes 10 ms here, until the cache is full.
5. **With a small cache,** connections take 65% instead of 54% during staging, probably because level 0 is deeper.

One profiled run of `page_cache` on 2 cores, which the table omits, failed the benchmark's guard: copies arrived in only 24 s of 30.
