# One node's targets: small copies, heap growth, and what limits the rest

**Problem.** After the [reader pool](reader-pool.md) and the [flat replica state](led-writes.md), a node with a small cache had grown from 550 to 749 MiB,
reads from disk missed 10 ms beside small copies, and five targets for CPU time were missed.

**Method.** `benchmarks/reads` and `benchmarks/peers` on 8 cores of a busy 32-core EPYC virtual machine, with a shared disk. Builds use cgo unless noted. No reply was wrong.
The host withheld 2% to 22% of these cores' time. Profiles are `perf record -e cpu-clock -g` of the measured node.

## Each change's gain

Single runs of `Mix/disk` for 20 s at half of the peak, under a memory limit of 2 GiB. A simulation at low priority shared the cores of the first two.

| | Compacted MB/s | Allocated MB/s | Read p99, ms | Resident MiB |
| --- | --- | --- | --- | --- |
| Before | 93 | 36 | 43 | 888 |
| Copies are ingested from 1 MiB instead of 4 | 12 | 13 | 14.6 | 719 |
| Also, the heap grows by at most three times what a collection scans | 20 | 15 | 10.6 | 543 |

- **Ingestion.** Flushes and compactions had taken 31% of the profile. A deep level 0 also made Pebble allocate for each iterator, which was 35% of all garbage.
  I feared a forced flush for each ingestion, but a new copy has no key in the memtable. Copies under 1 MiB, and later passes, are still compacted.
- **Heap growth.** Half of the live heap was pooled buffers of copies. They cost a collection nothing, but the growth had matched them.
- **That limit alone was too strict with a large cache.** `Mix/cached` needed only 822 MiB, but collected four times in 40 s, and a saturated leader spent 5.6% on collections.
  The heap may therefore also grow by half of the cache.

| Other change | Gain by itself |
| --- | --- |
| [Forwarded reads use the record cache](forwarded-reads.md#the-record-cache) | The serving node's workers fell from 7.3% to 3.3% of a profile. |
| [Stored sets skip lookups, and scans sort no unrelated writes](command-survey.md#changes) | About a fifth of `SUNIONSTORE`, within the noise |
| A connection's read counters moved into its pooled buffers | One object less per connection. Not timed. |

The counters of each shard's reads were suspected of slowing pipelined `GET`s by up to 41%. In seven alternating runs of `BenchmarkGet`, the medians with them were 3.1%, 1.5% and -1.5% above those without,
at depths 1, 16 and 96. Runs of one build differed by up to 24%.

## Result

Three alternating runs. The first two groups of rows are from `e75145d9`, and the others from `ce673112`.

| | Target | Now | `3fe0432` |
| --- | --- | --- | --- |
| `Mix/cached`: read p99, ms | 5 | **6.6, 6.1, 8.3** | 79, 78, 37 |
| Read p99.9, ms | 10 | **13.4, 12.8, 19.7** | 137, 130, 66 |
| The generator's own delay at p99 | | 3.3, 2.9, 3.2 | 8.4, 6.6, 2.4 |
| Withheld time, % | | 18, 13, 9 | 20, 22, 12 |
| Collections in 45 s | 2 | 2, 2, 2 | 3, 2, 3 |
| Peak, thousands a second | Twice | **54.5, 51.6, 56.2** | 33.7, 30.5, 33.2 |
| Resident MiB | No more | 1,226, 1,216, 1,211 | 2,052, 2,021, 2,003 |
| `Mix/disk`: read p99, ms | 10 | **16.8**, 8.6, 5.3 | 62, 116, 9,503 |
| Requests a second, which is half of the peak | | 8,600, 6,300, 6,700 | 5,900, 5,900, 5,500 |
| Copied MB/s | 20 | 22, 22, 22 | 17, 17, 5 |
| Failed requests, with those at the peak | 0 | 0, 0, 0 | 2,115, 1,741, 26,044 |
| Resident MiB | No more | 596, 570, 530 | 844, 838, 726 |
| CPU per `GET` over Valkey's | 1.2 | **1.47, 1.21, 1.40** | 2.07, 1.85, 1.82 |
| The same for `XREVRANGE` | 1.3 | 0.84, 0.95, 0.93 | 3.06, 3.47, 3.46 |
| CPU per `SET` over etcd's | 0.4 | **0.64, 0.63, 0.60** | Not run |
| The same without cgo | 0.4 | **0.58, 0.51, 0.55** | 0.71, 0.94, 0.83 |
| Led `SET`s, pipelined, thousands a second | Twice | **25.2, 27.2, 27.2** | 16.4, 16.1, 14.9 |
| Not pipelined | Twice | **17.2, 19.4, 19.3** | 12.4, 11.8, 12.8 |
| Led `XADD`s | Twice | **12.8, 15.2, 14.6** | 12.0, 9.0, 10.8 |
| CPU µs of a forwarded `GET`, 50 connections | Twice a direct one | **74, 69, 68** | 88, 80, 67 |
| Of a direct one | | 23, 23, 22 | 21, 20, 18 |
| Of a direct one on a single connection | | 180, 153, 140 | 78, 77, 67 |

`Mix/cached` was then repeated, and its latency followed the withheld time. The runs with TLS are from `e75145d9`, and the others alternated in this order:

| Version | Withheld time, % | Read p99, p99.9, ms | Collections | Peak, thousands a second | Resident MiB |
| --- | --- | --- | --- | --- | --- |
| `e16f5158` | 31 | **19, 35** | 2 | 50 | 1,219 |
| `3fe0432` | 29 | 146, 174 | 3 | 34 | 1,992 |
| `e16f5158` | 8 | 1.7, 4.4 | 2 | 65 | 1,228 |
| `3fe0432` | 1 | 10.2, 41 | 3 | 50 | 2,005 |
| `e16f5158` | 4 | 3.5, 6.8 | 2 | 60 | 1,228 |
| With TLS | 2 | 1.8, 4.6 | 1 | 55 | 1,186 |
| With TLS | 30 | **37, 56** | 2 | 35 | 1,214 |
| With TLS | 32 | **26, 56** | 1 | 26, with **1,434 failed requests** | 1,199 |

The first of those failures was a write that timed out, and they were not traced. [Injected pauses](starved-nodes.md) later gave the same first error. No other run of the new version had one.

## What limits each miss

- **Cached read latency** met both targets in the three runs that lost at most 8% of their time to the host, and missed them in the six that lost more.
- **The peak is 1.2 to 1.3 times the old one on a quiet host**, and 1.5 to 1.7 times on a busy one, which slows the old version more. Of 43 µs per request, `sendto`, `recvfrom` and `epoll` take 34%, the event loop 21%, its workers 12%, and running reads 14%.
  Twice the old peak needs 28 µs on a quiet host. No function outside the kernel has over 3%. Demand and planning take 5% of all, while the shards are new.
- **`GET`.** The two system calls take 54% of about 20 µs, which is nearly all of Valkey's time. The record cache takes 5%. Five other lookups of the shard take 10%: its interned name, its replica,
  its lease, its recent reads and its demand. One handle per shard could save a part of that, but the target needs 15% to 20%.
- **Led writes.** The event loop is saturated, at 33 of the leader's 61 µs per `SET`. Of the loop, allocation takes 11%, mostly in the Raft library, and maps with integer keys 6%.
  Apart from copying memory, no other function has 2%. The router takes 17%. Twice the old rate needs a fifth less on the loop. Moving the router off it could give that, and was not built.
- **`SET` against etcd.** The leader's cost above is 58% of a write's, and two followers take the rest. Besides the loop, the leader spends 22% on applying, a third of that in the memtable's skip list.
- **A [forwarded `GET`](forwarded-reads.md#what-limits-the-rest)** still passes two event loops and five goroutines.
- **A single connection** pays for [waking a second thread](reader-pool.md#a-poller-that-serves-its-connections).

Profile-guided optimization was not tried. It would compile every dependency a second time for each test that builds the executable.
