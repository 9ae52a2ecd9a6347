# Workers in place of a goroutine per connection, and reads without garbage

**Problem.** With 7,000 replicas, 3,000 connections and 16,500 requests a second on 3 cores, reads missed 10 ms whenever the node collected garbage. Copies made collections frequent. In each,
the collector scanned 3,000 stacks, and every connection that allocated had to assist it with at least 64 KB of scanning.

**Method.** `benchmarks/reads`, which checks every reply. No reply was wrong. *Idle* figures come from a 32-core EPYC virtual machine with four such clusters at once, and *busy* ones from
a machine whose other cores were overloaded. On both, one binary's CPU time varies by a quarter between runs.

## Options

| Option | Verdict |
| --- | --- |
| Pinned threads with a high priority, which parse `GET` and `XREVRANGE` themselves | A prototype reached 1.8 times the peak once. It starved the event loop, needed root, and had no TLS. |
| One `epoll` loop per processor, with a handoff before each blocking call | Not built. A missed call, for example inside Pebble, would stall a share of all connections. |
| Goroutines as before, which skip the read that finds no input | Not built. Go's poller forgets an event at the start of each call. |
| **An `epoll` instance inside Go's poller, and a pool in which one further worker is always runnable** | Chosen. Any command may block, the [pauses](read-latency.md) of other work keep their shares, and the code of a connection is the same on macOS. |

## Each change's gain

| Change | Gain by itself |
| --- | --- |
| [Cached pages](page-cache.md) | CPU µs per request at the peak, busy, three alternating runs: 55, 47, 56 to 46, 46, 34 |
| Workers, and pooled buffers | `GET`, idle: 24.6, 25.0, 18.7 to 21.7, 18.3, 16.6 µs. Peak, busy, one run: 51.9 to 48.5 µs. |
| Pebble keeps batch buffers of up to 8 MiB, and the cache its lists of writes | They were 68% of an allocation profile. I had expected the garbage in `staging`, which had almost none. |
| Stream reads without closures | They were 3% of that profile, and the only allocations of a read. |
| A pooled buffer for scans of the log | It was 4%. |

Workers, batch buffers and stream reads were also timed together, against a node that had only pages. Idle, three alternating runs of 30 s, or 22 s with TLS:

| | Pages only | Also workers, and less garbage |
| --- | --- | --- |
| Allocated MB/s | 58 to 61 | 16 to 20 |
| Collections | 2 | 0 or 1 |
| Read p99.9, ms | 22.7, 22.1, 6.9 | 5.5, 8.1, 3.8 |
| With TLS | 58, 118, 37 | 6.7, 6.0, 3.4 |
| CPU µs per request at the peak | 51.9, 47.7, 45.1 | 46.5, 45.0, 42.2 |

I feared that waking a worker would cost CPU time at low rates. At 5,500 requests a second, that was not resolved: 166, 201, 143 µs before, and 177, 155, 169 after.

## Tried and dropped

| Attempt | Result |
| --- | --- |
| Execute 16 connections' commands, and then write their replies, as Valkey does | `GET` took 1.47 instead of 1.39 times Valkey's time. |
| Huge pages for the heap and the memtables | About 12% less CPU time at the peak, judged by the share of `sendto` in two profiles of one run. Not kept: a fault can then compact memory, and took 10 ms [here](read-latency.md). |
| A read that waits for a permit restarts its timer while others end | It also lost its position in the queue, and up to 8,003 requests failed. One goroutine now detects a stall for all waiters. |

The last attempt was for a side effect of the workers. From disk, the queue for permits grew beyond 250 ms, which counted as a stalled disk. 62 and 1,107 requests then failed in two of four runs.

## Result

`Mix/cached`, idle, three runs of 50 s with both versions side by side on rotating cores. The new node had a memory limit of 3 GiB, so that it collected twice. With 8 GiB or more, it collects about every 70 s.

| | Target | 3fe0432 | Now | With TLS, 45 s |
| --- | --- | --- | --- | --- |
| Read p99, ms | 5 | 10.1, 2.7, 4.5 | 2.0, 1.8, 1.6 | 2.9, 1.6, 1.7 |
| Read p99.9, ms | 10 | 42, 21, 29 | 4.4, 4.2, 4.5 | **11.1**, 5.3, 4.0 |
| Collections | 2 | 3, 3, 4 | 2, 2, 2 | 2, 1, 2 |
| Peak, thousands a second | Twice | 40, 51, 47 | **65, 66, 66** | 52, 66, 61 |
| Allocated MB/s | | 63 | 15 | 16 |

No request failed. 3fe0432 had 2,020 MiB resident, and the new node 1,100, or up to 1,710 without the limit.

`CommandCPU`, busy. Each figure is the median of nine rounds that alternate with Valkey, which has no TLS, as a multiple of Valkey's CPU time.

| | Target | 3fe0432 | Now | With TLS, 3fe0432 | With TLS, now |
| --- | --- | --- | --- | --- | --- |
| `GET` | 1.2 | 1.66 | **1.30** | 2.14 | 1.80 |
| `XREVRANGE` | 1.3 | 3.74 | 1.08 | 3.61 | 1.11 |
| `GET`, pipelines of 16 | | 2.84 | 2.36 | | |
| `XREVRANGE`, pipelines of 16 | | 3.89 | 0.76 | | |

That `GET` is the best of seven runs with workers; the other six gave 1.39 to 1.62. Four other runs of `XREVRANGE` gave 1.08 to 1.33.

`Mix/disk` for 15 s at half of each version's peak, with a memory limit of 2 GiB. The machine was busy, and its host withheld 4% to 10% of the node's time. The target is a p99 of 10 ms.

| Copies of | Version | Read p99, ms | Copied MB/s | Failed requests | Resident MiB |
| --- | --- | --- | --- | --- | --- |
| 30 MB | 3fe0432 | 21 | 22 | 0 | 530 |
| 30 MB | Now | 7.8, **14.0**, 9.2 | 22 | 0 | 740 to 770 |
| 3 MB | 3fe0432 | 120 | 7 | 11 | 560 |
| 3 MB | Now | **21**, 8.6 | **7, 13** | 0 | 790 |

Three idle runs with copies of 3 MB gave 10.6, 6.8 and 10.5 ms, at 22, 8 and 8 MB/s. They preceded the fixes of admission and of the queue for permits, and had failures at the peak.
With this small cache, the node is larger than before, since its heap's growth now follows the memory limit.

## What limits the missed targets

- **The peak is 1.4 times the old one.** In a profile, sockets' system calls take 32%, the event loop and the write workers 34%, and the rest of a read 28%. One request in eleven is a write.
  Twice the old peak needs 29 µs per request instead of 41, so even free reads would barely reach it. Writes must get cheaper.
- **`GET`.** The kernel's part equals Valkey's. The rest is about 6 µs against 1.4. Over a third of that is misses of the processor's cache: the record, and three tables that are each keyed by the shard's name
  (interned names, replicas and demand). One handle per shard would save about 1 µs. The remaining profile is flat.
- **From disk.** A copy under 4 MiB passes through a memtable of 8 MiB, and is compacted 7 to 12 times. At 20 MB/s that takes a whole core, and deepens level 0, where each read searches every sublevel.
  The [limit on copies](bugs/storage/copies_stall_reads_beyond_cache.md) then lowers their rate. Ingesting small copies was not tried: an ingestion can force a flush.

## A poller that serves its connections

The poller passes each request to a worker, which wakes a second thread on an idle node. In the leader/followers pattern, it arms a parked follower through a one-shot `epoll` registration, and serves the request itself.
**That was built, and dropped.** On a busy machine, with 2 cores in the first row and 6 in the second:

| | 3fe0432 | Workers | Leader/followers |
| --- | --- | --- | --- |
| CPU µs per `GET` on one connection | 65 | 85, 90, 104 | 69, 76, 66 |
| Slowest of 80 `GET`s that were each sent 1 ms after another connection's read of about 20 ms, in ms | 11.3 | 3.6, 5.2 | 12.6, 11.6 |

The second thread is not wasted: it polls the network while the first runs a command. Without it, nothing may poll until the runtime's monitor does, after 10 ms. Reads under 10 ms matter more than the CPU time of an idle node.
The rejected poller is commit `c1d66e8f`. A poller that wakes that thread only before a long command could have both, and was not built.

A profile also showed a defect of the prototype: a leader ran its successor as a task, so its stack grew without a bound under load. That may explain why three runs of `Mix/disk` collapsed with it.
