# Read latency at 70% of the peak

**Goal.** A p99 under 10 ms at 70% of the peak throughput, during staging and compaction. **It is missed.**

## The benchmark

The earlier figures, 37 to 608 ms, had the generator and six nodes on 8 cores. `BenchmarkReadLatency` in `test/scale`
gives the measured node cores of its own, and [docs/scale.md](../docs/scale.md) describes it. Two choices make it strict:

- The peak is a closed loop without staging, so it has the largest batches and no background work.
- In 18 to 23 s, 1,200 shards get a voter and a reader in another region, and the node receives up to 150 MB.

I expected the generator and conflicts with writes to explain the earlier figures. They do not: the node is short of CPU.
With cached data, at most 0.2% of the reads were slow while a write to their key was in flight. A leader's read waits only
for a committed write. Reads at a follower, which can wait a round trip, are not measured.

## What was found

Single runs of 15 s with cached data, on 18 virtual cores of a machine whose other 14 were overloaded. Other changes to
the write path landed between the rows, so only the first step is large enough to trust.

| Version | Cores | Peak per second | Node's CPU | Compaction MB/s | p50 ms | p99 ms | Reads of 10 ms or more |
| --- | --- | --- | --- | --- | --- | --- | --- |
| at first | 2 | 41,300 | 89% | 45 | 1,971 | 3,457 | 97% |
| compactions pause | 2 | 36,800 | 78% | 18 | 2.7 | 117 | 36% |
| | 4 | 92,300 | 81% | 31 | 0.65 | 62 | 19% |
| also syncs give up their processor; larger memtables | 2 | 39,400 | 83% | 8 | 0.65 | 75 | 18% |
| | 4 | 109,900 | 86% | 8 | 1.1 | 64 | 22% |

1. **Compaction took a fifth of two cores,** in slices of up to 10 ms, and the queue grew without bound. Go has no
   priorities, so a compaction now pauses every 0.5 ms while all processors are busy. It keeps a ninth of a core.
   - This defers work, which flatters a short run. The compaction column shows how much.
   - At first it paused until level 0 had 20 sublevels. With a 64 MiB cache, staging then ran in 6 s of 10, as it
     waits from 10 sublevels on. Pauses now end at 6. The rows above predate that, and the cached case was not measured again.
2. **The log's `fdatasync` held one of two processors for 1.2 s of 3 s,** in an execution trace. The runtime takes a
   processor from a system call only if its monitor sees the call twice, and the monitor had slowed to 10 ms. The sync now
   gives the processor up first, and holds it for 0.05 s of 3 s. A larger `GOMAXPROCS` would do that too, but changes every
   other benchmark, and was not tried.

## What remains

At 70% of the peak the node uses 83% to 86% of its cores, because batches are smaller than at the peak and shards move.
The profile is flat: on 4 cores, 57% connections (mostly system calls), 18% event loop and 4% compaction. With so little
slack, each disturbance leaves a queue. A trace of 3 s had two garbage collections of 50 ms, each on one whole processor,
and dozens of loop iterations and checkpoints of 6 to 12 ms.

With the tables evicted from the page cache, the p99 was 56 ms before staging began, and 184 ms during it, at 69% CPU.
A read from disk probably holds its processor as the sync did. That was not traced. Giving it up needs a bound on the threads.

Not tried: slowing staging and handoffs when the CPU is busy, pausing flushes, and less allocation per write.
