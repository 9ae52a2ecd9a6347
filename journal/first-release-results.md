# Results of the first release

These figures and run histories describe release `0cdcc34`, whose manual held them. Each names the commit at which it was measured, where that was
recorded. Commands and package paths are those of that release. [docs/performance.md](../docs/performance.md) has the current figures.

All figures are from shared virtual machines with AMD EPYC cores, whose speed varies by up to a factor of 2. "One machine" has
32 cores and 126 GiB. A figure is from one run unless it says otherwise. [Benchmarking](../docs/reference/benchmarking.md) defines the metrics.
Later sections have [the link budget](#staging) and [recovery from faults](#faults-on-real-processes).

The scenarios' files are not in this repository; `sunkv scenario generate` writes [similar ones](../docs/reference/scenarios.md).

## The morning wave

The scenario `standard` has 10,000 shards and 3 GB on 12 nodes, links of 9 Mbit/s, and two days of 480 s each. 15% of the
shards have teams in several regions. The nodes, the network emulator and the load shared 20 cores of one machine, while
other work used its remaining 12: 2,000,000 shards during day 1, and lighter tests during day 2.

```sh
sunkv bench standard --policy POLICY --json POLICY.json
```

| `predictive`, seed 205, commit `9eecd91` | Target | Both days | Day 1 | Day 2 |
| --- | --- | --- | --- | --- |
| `slow_arrival_read_share` | 0.5% | 0.20% | 0.18% | 0.22% |
| `slow_read_share` | 0.3% | 0.09% | 0.12% | 0.05% |
| `ready_share` | 97.5% | 98.8% | 99.1% | 98.4% |
| `write_ratio` | 1.15 | **1.167** | 1.191 | 1.143 |
| `multi_region_write_ratio` | 1.6 | 1.42 | 1.44 | 1.41 |
| `stored_copies` | 3.35 | 3.25 | 3.25 | 3.25 |
| Data staged | 2% on day 2 | | 26% | 0.70% |
| `wan_bytes`, MB | That of `static` on day 2 | | 1,072 | 290 |
| Errors, and violations | 0 | 0 | 0 | 0 |

The bold figure misses its target. The machine's other cores were busiest on day 1, but this commit has no run on an idle machine to show that this is the cause.

Seeds 201 to 204, on earlier commits, gave 0.21% to 0.48% and a `write_ratio` of 1.131 to **1.153**, the highest on an overloaded machine.
About half of the excess in `write_ratio` is a flat 5 to 6 ms per write. Nearly all remote arrival reads come from a region without
earlier demand. Eight cores were too few for 12 nodes and the load: reads waited for a processor, and the headline was 0.55% to 1.43%.

### The four policies

| | `predictive` | `reactive` | `static` | `static-readers` |
| --- | --- | --- | --- | --- |
| Seeds and cores | 204, on 18 | 204, on 18 | 201 to 203, on 8 | 201 to 203, on 8 |
| Slow arrival reads | 0.26% | 8.9% | 59% to 60% | 0.8% to 1.6% |
| Slow reads | 0.04% | 0.45% | 11% to 12% | 0.4% to 1.0% |
| `ready_share` | 98.6% | 18.8% | 37% to 38% | 97% to 98% |
| `write_ratio` | 1.13 | 1.17 | 1.33 to 1.42 | 1.67 to 1.84 |
| `multi_region_write_ratio` | 1.35 | 1.58 | 2.43 to 2.54 | 4.10 to 4.36 |
| `stored_copies` | 3.24 | 3.25 | 3.00 | 3.20 to 3.21 |
| `wan_bytes` on day 2, MB | 291 | 307 | 551 to 570 | 255 to 262 |
| `error_count` | 0 | 0 | 0 to 952 | 0 to 34 |

The compressed day penalizes `reactive`: a handoff of one second takes three minutes of it. It has [its own tuning](reactive.md), and
reaches 3.9% on day 2, when its copies exist. Seed 204 is from commit `c181997`, and the next two sections are of that age. The last two columns are from `90ef1de`, and include the waits for a processor.
[What each part gains alone](ablations.md) is in the journal.

![Share of slow reads through two days, for each policy](first-release-slow-reads.svg)

The plot starts with the warm-up, and shows seed 203 for the two static policies: `go run ./benchmarks/plot *.json`.

### A limit on stored copies

Seed 204 with [`--max-copies 3.15`](../docs/internals/placement.md), on 18 cores. The other cores were busy for part of the run.

| `max_copies` | `stored_copies` | Slow arrival reads | `ready_share` | `write_ratio` | Multi-region | Data staged on day 2 |
| --- | --- | --- | --- | --- | --- | --- |
| None | 3.24 | 0.26% | 98.6% | 1.13 | 1.35 | 0.84% |
| 3.15 | 3.10 | 0.30% | 98.6% | 1.17 | 1.53 | 2.4% |

Reads stay local under the limit. Writes get slower, because some shards do without a voter near their leader.

### Wrong forecasts

In `wrong-forecast`, half of the multi-region shards contradict their history, and 1% of all shards change region every
20 minutes. Seed 204, on 18 cores:

| | Slow reads | Slow arrival reads | Most handoffs of a shard in a day | Most voter changes |
| --- | --- | --- | --- | --- |
| `predictive` | 0.95% | 6.6% | 8 | 11 |
| `reactive` | 1.24% | 14.5% | 7 | 10 |

## Work per core

```sh
benchmarks/peers/run.sh -works GET,GET-16 -duration 4s
benchmarks/peers/run.sh -works SET-16 -duration 15s -systems sunkv,etcd
```

These start each store in turn on one idle machine, with each server pinned to two cores.
The load has 100,000 keys in 1,000 shards, a Zipf exponent of 0.99, values of 300 bytes, 96 connections and checked values.
sunkv and etcd 3.7.4 have three replicas and synced writes. Kvrocks and Valkey are single servers.

CPU µs per operation, summed over the servers, as the median and range of three alternating runs. sunkv is commit `1aae78d`,
and `baseline` is its [first complete version](baseline.md).

| | Linearizable GET | GET, 16 in flight per connection | Replicated SET, 16 in flight |
| --- | --- | --- | --- |
| sunkv | 20.0 (19.9 to 20.1) | 2.95 (2.84 to 2.98) | 54.8 (53.2 to 57.1) |
| `baseline` | 29.9 (26.8 to 30.3) | 8.69 (8.06 to 9.04) | 114 (113 to 116) |
| etcd | 120 (117 to 138) | 63 (62 to 69) | 131 (127 to 132) |
| Kvrocks | 22.2 (20.4 to 22.3) | 5.90 (4.54 to 6.06) | |
| Valkey | 11.9 (11.6 to 12.0) | 1.44 (1.43 to 1.63) | |
| Target | 4 times etcd | 2 times Kvrocks | 2 times etcd |
| Result of each run | 5.8, 6.0, 6.9 | **1.54**, 2.13, **1.98** | 2.2, 2.4, 2.5 |

Pipelined GET is at its target by the medians, and under it in two runs of three. Its cost is mostly system calls and misses of the processor's
cache. The SET figure is that of a saturated node, which [holds writes](write-cost.md) to batch them; a write costs more at a low
load. The journal has the profiles of [reads](cpu-per-operation.md) and [writes](write-cost.md).

## Reads under load

One node with cores of its own serves 150 MB of values in 1,000 shards, with 5% writes, on up to 3,000 connections without
pipelining. The benchmark finds its peak, and then sends 70% of that for 30 s on a fixed schedule. Meanwhile 1,750 shards get a
reader in another region, and the node receives copies at up to 8.6 MB/s and compacts. Every answer is checked.

```sh
go test ./test/scale -run '^$' -bench ReadLatency -benchtime 1x -server-cores 4    # Linux, 10 cores
```

The target, a p99 under 10 ms, is **missed**. At commit `22d1d5b`, on 4 cores:

| Data | Peak | Node's CPU | p50 | p99 | p99 before staging begins |
| --- | --- | --- | --- | --- | --- |
| In the node's cache | 107,500/s | 79% | 0.6 ms | **23 ms** | 5.4 ms |
| Larger than its cache of 64 MiB, in the page cache | 48,700/s | 84% | 0.6 ms | **26 ms** | 2.2 ms |
| Larger than its cache, on disk | 27,600/s | 77% | 1.2 ms | **32 ms** | 4.2 ms |

On 2 cores of a busy machine, five runs gave 36 to 212 ms, and one at half the peak 11 ms. With so little spare CPU, each garbage
collection leaves a queue. A node without an idle core delays writes, staging and compaction in favor of reads, so the p99 of its
writes can exceed 1 s. [journal/read-latency.md](read-latency.md) has the attempts.

## Idle cost

```sh
go test ./test/scale -run '^$' -bench IdleCluster -benchtime 1x -timeout 0 FLAGS
```

### A node with 50,000 replicas

An idle node's CPU time is for heartbeats, and depends mostly on its peers, of which a large cluster has 11. These runs had 6 cores of a busy machine.

| | Target | Result | Commit and `FLAGS` |
| --- | --- | --- | --- |
| Heap per replica | 6 KB | 5.7 KB; 880 MB resident in all | `4c234cb`, `-idle 15s` |
| Serving after a restart | 10 s | 6.9 s; all shards led after 8.0 s | The same |
| CPU with 2 peers | 2% of a core | 1.0% | The same |
| CPU with 11 peers and 17,000 to 58,000 replicas | 2% | 1.87% on average, **2.06%** on the busiest node | `2ca0520`, `-region-count 12 -shard-count 100000 -idle 6m -skip-restart` |

A restart with 290,000 replicas took 20 s of loading and 80 s of elections.

### Ten times the shards, and ten times the nodes

Six regions on one machine, without delays and with data in memory. Cells are the mean node and the busiest node.

| | 200,000 shards | 2,000,000 shards | 96 nodes | 960 nodes |
| --- | --- | --- | --- | --- |
| With | 24 nodes | 24 nodes | 9,600 shards | 96,000 shards |
| Peers | 8 / 8 | 8 / 8 | 11 / 11 | 11 / 11 |
| Heartbeats, KB/s | 2.8 / 2.8 | 2.8 / 2.9 | 3.8 / 3.9 | 3.8 / 3.9 |
| Catalog operations a second | 0.09 / 0.55 | 0.09 / 0.57 | 0.02 / 0.46 | 0.02 / 0.57 |
| Catalog operations during creation, over the shards per node | 3.0 / 6.0 | 3.0 / 6.1 | 2.7 / 6.1 | 3.0 / 6.3 |
| Link allocator's messages a second | 1.3 / 3.0 | 1.3 / 3.0 | 1.6 / 15 | 1.8 / 17 |
| CPU, percent of a core | 1.3 / 2.0 | 1.2 / 1.4 | 0.9 / 1.4 | 0.8 / 1.2 |
| Whole heap per replica, KB | 7.4 / 8.8 | 5.6 / 6.1 | | |
| Creations a second, in all | 8,600 | 5,300 | 18,800 | 13,700 |
| Commit, and cores | `9eecd91`, 12 | `9eecd91`, 12 | `4c234cb`, 32 | `4c234cb`, 32 |

No promise expired. All four runs had `TMPDIR=/dev/shm` and the `FLAGS` `-direct -cache-mib 64 -region-count 6 -skip-restart`, and:

- for the shards, `-nodes-per-region 4 -idle 60s -shard-count 2000000`, which takes 11 minutes and 65 GB;
- for the nodes, `-nodes-per-region 160 -shard-count 96000 -settle 10s -idle 15s`, with `GOGC=100 GOMAXPROCS=1`.

Open files do not stay flat at the busiest node, probably a join address: 236 with 96 nodes, and 1,966 with 960.
960 processes need about 20 idle cores. On a busy machine, an earlier commit did not form the cluster.

## Many machines

Each machine ran its nodes and their share of the load, which reached them over loopback. Regions were 60 to 250 ms apart. The network
passed through a user-space tunnel that uses the machines' own cores. [Benchmarking](../docs/reference/benchmarking.md) has the commands,
and [journal/cluster-runs.md](cluster-runs.md) the choice of machines. All runs used seed 301.

**`full` ran its 960 nodes on 480 machines, not on 960.** No run on 1,000 machines was made.

| | `large` | `large`, ending at a region's peak | `full` |
| --- | --- | --- | --- |
| Shards, and data | 200,000, 20 GB | The same | 2,000,000, 123 GB |
| Nodes, and machines | 60 on 60 of 3 cores | The same | 960 on 480 of 2 cores |
| `--cache-mib` | 2,048 | 2,048 | 1,024 |
| Links | 40 Mbit/s | 40 Mbit/s | 196 Mbit/s |
| Requests, and their peak rate | 27 million, 57,000/s | 11 million | 166 million, 274,000/s |
| `slow_arrival_read_share` | 0.30% (target 1%) | 0.14% | 1.96% (target 2%) |
| `ready_share` | 98.4% | 99.2% | 96.8% (target 96%) |
| `slow_read_share` | 0.11% | 0.13% | 1.13% |
| `write_ratio` | 1.14 | 1.15 | 1.25 |
| `stored_copies` | 3.24 | 3.23 | 3.23 |
| Handoffs | 59,000 | 26,000 | 482,000 |
| `error_count` | 0 | 0 | 43 |
| `violation_count` | 0 | 0 | 0 |
| Shards whose history was checked | 10,018 | 30,018 | 30,018 |
| [Clock uncertainty](../docs/reference/benchmarking.md) | 27 ms | 2.9 ms | 6.6 ms |
| Commit | `1ff29fe` | `4c234cb` | `22d1d5b` |

- The checked shards are the 18 canaries and multi-region shards. Only they get session probes. A read that is stale by less than twice the clock uncertainty can escape the check.
- `full` meets its headline with almost no margin. 81% of its slow arrival reads were local delay or load generator lag, and 0.37% of all arrival reads were remote.
  The median machine had 0.50%, and 24 machines had half of all slow arrival reads.
- The preload of `full` created its shards within 35 s and filled them in about 2 minutes. Filling overloaded the machines, and expired 15,000 promises. The day itself expired 5.

### A region's failure

| | `large` | `full` |
| --- | --- | --- |
| Killed | frankfurt, at its peak | virginia, 20 s before the end of the day |
| Shards that lost their leader | 54,600 | 451,000 |
| Target | Requested shards serve within 5 s | All shards are led within 5 s |
| `max_unavailable_ms` | 2,807 | 4,054 |
| Failed requests from the other regions afterwards | 0 of 445,000 | 1 of 762,000 |
| `max_leaderless_ms` | 3,600 | 4,058 |
| `last_election_ms` | 4,014 | **5,078** |

The target of `full` is **not confirmed**. Nodes are sampled once a second: about 260 shards had no leader after 4.06 s, and the last of them had one by 5.08 s.
`max_leaderless_ms` is the nodes' own measure, and can be too low. That target is meant for links of 10,000 Mbit/s. `link_mbit_s` was raised
to that before the failure, but the links stayed capped at 196 Mbit/s.

Neither region came back. A region's return is measured only on [small clusters](region-return.md).

### Throughput

A load process beside each node drove that node's 1,000 shards for 10 s, with 5% writes, real delays and uncapped links, on machines of 3 cores at commit `b6ffc39`.
Every answer was checked, and no request failed. Give all processes the same Unix time `T`, and add up their results:

```sh
go run ./benchmarks/throughput -address HOST:7000 -start-time T -duration 10s -connection-count 600 -keys-per-shard 30
```

| Operations per second, in alternating runs | 12 machines | 60 machines | Growth (target 4.5) |
| --- | --- | --- | --- |
| First | 559,000 | 2,781,000 | 4.98 |
| Second | 528,000 | 2,412,000 | 4.56 |
| Third | 539,000 | 2,377,000 | **4.41** |

One of the 60 machines was lost after the first run, with its results, and counts as 0 in all three.

## Capacity plan

The production target is 2,000,000 shards, 600 TB, 1,000 machines, 5,000,000 reads and 500,000 writes a second, on links of 10,000 Mbit/s.

| Resource | Measured | Extrapolated |
| --- | --- | --- |
| Nodes and shards | 960 nodes, 2,000,000 shards and waves of 150,000 | The same counts |
| Replicas | 5.7 KB each; 6,250 per node in `full` | 6,000 per machine, 35 MB |
| Memory | At most 1.5 GiB per node under a flood, with a cache of 512 MiB | Allow [twice the cache](../docs/operations/deployment.md). The cache that 1.9 TB needs is unknown. |
| Disk | 3.23 copies of the data. A node held about 1 GB in `large`. | 1.9 TB per machine, before compaction's overhead |
| CPU | 13,000 requests/s per core from the cache, load process included. 7,000 from disk at the peak. About 4,000 per core of the node in `large`, whose shards also move 120 times as often as in a real day. | 5,500/s per machine on average. Allowing 4 times that for a region's peak, and half of the CPU to spare for the p99: 4 to 11 cores. These loads had 5% writes, and production has 9%, so plan for 16. |
| Idle cost | 11 peers, 3.8 KB/s and up to 2% of a core per node | The same |
| Links | 30 GB staged on a cold day for 123 GB of data, on links scaled to the data. About 1% of the data on the next day. | 145 TB on a cold day and 6 TB on later ones, over 30 links of 108 TB a day each |
| Loss of a region | 451,000 leaders replaced in 4.1 to 5.1 s, with one core per node | 500,000, with 16 times the cores and 50 times the bandwidth |

Not measured at all: 1,000 separate machines, 2,000,000 shards of 300 MB, reads from terabytes of uncached data, copying at 10,000 Mbit/s,
and the network between clients and nodes.

## Faults on real processes

Each run is `./faults.test -binary sunkv -test.v -test.timeout 0 -test.parallel 1 -bounds FLAGS`, built from `test/faults`.

No run had a violation or lost an acknowledged write. Each row of the first table is one run at commit `22d1d5b`, and each passed. All nodes, the
network emulator and the load of a run shared 8 cores of a virtual machine with 32 AMD EPYC cores and 126 GiB. Up to three other runs used
its other cores and the same disk, except that the floods that saturate the cores had the disk alone. Unless a row says otherwise, there were six
regions 60 to 250 ms apart, on links of 100 Mbit/s. Virtual machines differ in speed by up to a factor of 2.

| Run | Result | `FLAGS` |
| --- | --- | --- |
| 10 minutes of pauses, partitions, clock steps of 1 to 12 hours and clock rates of 0.95 and 1.05; 12 nodes | 7,255 handoffs a minute, 19,044 voter swaps and 1.2 million operations | `-test.run Random -seed 21 -duration 10m -shard-count 600 -request-rate 2000 -min-handoffs-per-minute 5000 -actions pause,partition,partition_one_way,clock_step,clock_rate` |
| The same faults with kills, wipes, rollbacks and caps | 4,239 handoffs a minute and 425,000 operations | `-test.run Random -seed 22 -duration 3m -shard-count 300 -request-rate 2000` |
| One region is killed, and later another is destroyed | Writes resume in 2.3 s each time. All shards return to three voters. | `-test.run RegionIsKilled -seed 23 -duration 60s -shard-count 600 -request-rate 2000` |
| 20,000 shards move from tokyo to frankfurt, and tokyo is killed | Every shard has a leader within 2.7 s. Each of 50 sampled shards accepts a write within 3.0 s. | `-test.run Wave -shard-count 20000` |
| The same, and frankfurt is killed | Leaders within 2.0 s, writes within 1.7 s | The same |
| The same, and their link is cut one way | Leaders within 2.0 s, writes within 2.3 s | The same |
| The same three faults, with no limit on concurrent changes and about 2,000 shards inside a handoff | Leaders within 3.3, 2.0 and 2.0 s, writes within 3.0, 1.6 and 2.2 s | `-test.run InsideSteps -shard-count 20000` |
| All 12 nodes pause for 3 s | Writes resume in 1.2 s, and no promise expires. | `-test.run AllNodes -shard-count 10000 -link-mbit-s 9 -request-rate 6000` |
| All links between regions fail for 3 s | Writes resume in 3.6 s. | The same, with `AllLinks` |
| A corrupt table, log or manifest; a failed write; a full disk; a stalled disk; four regions with no delay between them | The node exits and names the cause. Writes resume in 1.2 to 2.0 s. | `-test.run 'Corrupt\|FailedWrite\|Disk' -mount`, as root |
| A flood of one shard, on 20 Mbit/s; 3 kinds | Replies within 2.6 s, 237 to 615 MiB on the largest node, no expired lease, no failed request to another shard | `-test.run Overload -duration 12s` |
| A flood of 128 shards, on 20 Mbit/s | Replies within 2.6 s, at most 630 MiB, no expired lease. 0.4% of the requests to other shards are refused. Writes resume within 0.4 s after it. | The same |
| A flood that saturates the cores, of small and of large writes, on uncapped links | Slowest reply 1.8 and 2.4 s, at most 950 and 1,480 MiB, no expired lease. Up to 0.3% of the requests to other shards are refused. | The same |

The slowest reply to a saturating flood varies: a run at `03acb57`, beside other work, took 2.99 s, and the test's limit is 3 s.

These runs were not repeated. They are from commit `097aa81`, and the first two ran on a virtual machine with 8 AMD EPYC cores.

| Run | Result | `FLAGS` |
| --- | --- | --- |
| The two saturating floods, with one disk of 100 MiB/s for all six nodes; 1 run each | Replies within 2.6 s, no expired lease | `-test.run Overload -duration 12s` |
| Large writes, with one disk of 25 MiB/s for all six nodes; 1 run | Replies within 2.9 s. **This fails a bound of the test: a log write took 1.9 s, and the 5 promises to that node expired.** | The same |
| 18 one-core machines in six regions. Power loss of a node, of a region, and three times of all nodes | 77,975 acknowledged writes, 8,544 handoffs. Writes resume 2 to 3 s after all nodes restart. | `-test.run External -cluster cluster.json -duration 170s -shard-count 600 -pin-interval 10s -request-rate 2000` |

At `22d1d5b`, on 8 cores as above, `sunkv bench` on the scenario `faults` (2,000 shards, ten faults; seeds 207 to 209) gave `max_unavailable_ms` of 2,661, 2,597 and 2,677.
0.8% to 1.8% of its requests were refused, because its links cannot carry the reads of a lost node until that node is rebuilt.

In the move of 20,000 shards, a node by default changes at most 256 at a time, and the others wait for their next step. After each fault,
every shard accepted its first write, and none stayed in a joint configuration. In an earlier run in virtual time, which charges no processor time,
8,480 shards were joint and 9,287 in a handoff at the fault, and all had a leader within 3.2 s:
`go test ./internal/multiraft -run InsideSteps -failover-shard-count 20000 -timeout 0 -v`.

`TestExternalFaults` takes the [`cluster.json`](../docs/reference/benchmarking.md) of any cluster, and you inject the faults. On
the 18 machines, a power loss killed the process and discarded the disk's unsynced writes.

## Staging

In virtual time, three nodes in each region copy across one link, beside writes that use 20% of its first capacity.
The second column group starts 3 s after the link silently halves, and covers 5 s. No lease expires.

    go test ./internal/staging -run Storm -v

| Link | Spare capacity used | Write p99 with / without bulk | Halved: used | Halved: p99 |
| --- | --- | --- | --- | --- |
| 7 Mbit/s, 60 ms | 84% | 64 / 62 ms | 85% | 70 / 65 ms |
| 7 Mbit/s, 60 ms, changing sources | 84% | 64 / 62 ms | 85% | 70 / 65 ms |
| 7 Mbit/s, 130 ms, capacity unknown | 85% | 134 / 132 ms | 86% | 140 / 134 ms |
| 7 Mbit/s, 250 ms, changing sources | 84% | 254 / 252 ms | 85% | 260 / 255 ms |
| 9 Mbit/s, 70 ms, changing sources, a queue for each | 84% | 75 / 71 ms | 85% | 84 / 75 ms |
| 40 Mbit/s, 90 ms, changing sources, a queue for each | 84% | 94 / 91 ms | 84% | 101 / 95 ms |

### The storm on real processes

The benchmarks in `test/staging` fail if they miss their targets. The storm queues 1,200 shards of 512 kB, which is over ten hours of a
480-second day, for a region with three links of 9 Mbit/s. It measures 15 s of writes across the link of 70 ms, halves that link, and measures
again from 3 s later. Bulk must use 75% of the spare capacity, write p99 must stay within 15%, and no lease may expire.

    go test ./test/staging -run '^$' -bench Storm -benchtime 1x -v      # add -no-pacing to see it fail

With 12 nodes and emulated links on 18 cores of an AMD EPYC virtual machine, it passes. The first figure without bulk is unusually high:
earlier runs had 78 to 84 ms. The run without pacing is from an earlier version, on 8 cores.

| Run | Spare capacity used | Write p99 with / without bulk | Halved: used | Halved: p99 | Expired promises |
| --- | --- | --- | --- | --- | --- |
| 1 | 84% | 81 / 99 ms | 85% | 84 / 80 ms | 0 |
| 2 | 83% | 80 / 117 ms | 86% | 85 / 80 ms | 0 |
| `-no-pacing` | 100% | 669 / 81 ms | 99% | 231 / 81 ms | 3 |

On separate machines, start an empty cluster with the regions `home`, `middle`, `near` and `target`, and list it in a
[`cluster.json`](../docs/reference/benchmarking.md). Give the links to `target` round trips of 250, 160 and 70 ms and caps of 9 Mbit/s.
Run the benchmark outside those links. It calls your program with 9 or 4.5, to cap the link between `near` and `target`.

    go test ./test/staging -run '^$' -bench Storm -benchtime 1x -v -cluster /path/cluster.json -cap-program /path/cap-link

On 18 virtual machines, **one of three paced runs passes**. Their shaper gives each sending machine its own queue. `near` and `target` have
5 machines each, and the other 8 have one core. Traffic goes through tunnels (MTU 60,000) that use the machines' cores, whose speed varies by up to a factor of 2.
The cap includes packet headers, and the used share does not.

| Cores in `near` and `target` | Spare capacity used | Write p99 with / without bulk | Halved: used | Halved: p99 | Expired promises | Result |
| --- | --- | --- | --- | --- | --- | --- |
| 1 | 84% | 109 / 93 ms | 77% | 125 / 99 ms | 0 | fails; cores up to 74% busy |
| 3 | 83% | 89 / 84 ms | 73% | 169 / 86 ms | 0 | fails after the halving |
| 3 | 83% | 87 / 89 ms | 77% | 94 / 87 ms | 0 | passes |
| 3, `--no-pacing` | 105% | most writes fail / 86 ms | 94% | over 1% fail / 87 ms | 205 | fails |

See [the journal](staging-storm.md).

### A wave that does not fit

Eighty shards with many reads per byte compete with eight that have a fifth of that and an earlier deadline, on 12 nodes.
In one run, `sunkv status` announced 40 late copies three hours ahead, and 36 were late. All 52 copies that were on time were of the first kind.

    go test ./test/staging -run '^$' -bench LateWave -benchtime 1x -v

### A large shard

    go test ./test/staging -run '^$' -bench LargeShard -benchtime 1x -timeout 30m

A 1 GB shard under 100 writes a second moves over links of 400 Mbit/s, on a virtual machine with 8 AMD EPYC cores (one run each):

| Killed halfway, for 3 s | Link bytes per shard byte | Peak memory of the target |
| --- | --- | --- |
| Nothing | 1.008 | 448 MB |
| Source | 1.006 | 454 MB |
| Target | 1.011 | 541 MB |
| Leader | 1.008 | 447 MB |

## Forecasts

    sunkv scenario generate hard ./hard --seed 101
    sunkv forecast backtest ./hard/demand.csv.gz --hints ./hard/hints.csv

Missed arrival reads, at budgets 1.00 / 1.30:

| forecaster | office teams | `hard` preset | commit activity |
| --- | --- | --- | --- |
| `same-hour-last-week` | 6.7% / 5.0% | 21.7% / 12.8% | 73.1% / 54.4% |
| `hour-of-week-average` | 5.9% / 1.5% | 24.6% / 7.7% | 69.1% / 52.8% |
| `day-type-average` | 3.5% / 1.1% | 18.3% / 4.1% | 64.8% / 45.7% |
| `sunkv` | 0.9% / 0.8% | 4.5% / 2.5% | 59.4% / 39.9% |

The middle column is the command above. The other two inputs are not in this repository. Office teams is the synthetic
10,000-shard `standard` scenario, which includes travellers and an unannounced event. Commit
activity is real: hourly commit counts by UTC offset from 11 public GitHub repositories, credited in
[the journal](forecast-model.md). It is so sparse that it ranks forecasters but predicts no latency. With
`--lead 12h`, `sunkv` keeps its lead on the first two, and is about a point behind `day-type-average` on the third.

## Gossip

| Nodes in six regions | Most peers of a node | Sent per idle node | A setting reaches all nodes | All nodes suspect a failed region |
| --- | --- | --- | --- | --- |
| 60 | 11 | 3.4 KB/s | 0.2 s | 0.6 s |
| 600 | 11 | 3.4 KB/s | 0.2 s | 1.1 s |

These figures are in virtual time, with round trips of 60 to 250 ms, no client shards and no TCP overhead: `go test ./internal/core -run LoadPerNodeIsFlat -v`.
Nodes that share a shard are peers too. Forwarding adds a peer only after a timeout or a report of silence, and only up to 24. A region that is smaller than the others has proportionally more neighbors per node.
With 655 nodes in regions of 65 to 160 and 65,500 shards, a node has 14 peers, and 20 at most. It exchanges messages with at most 36 nodes, also while all create shards or a
region fails: `go test ./internal/core -run Unequal -v -size-percent 100 -shards-per-node 100` (5 minutes).

## Commands

Median latency at a Python client on loopback, for a shard with equal numbers of strings, fields of one hash and entries of one
stream, of 100 bytes each (`sunkv dev --no-latency`, AMD EPYC, 2 cores per node, a busy machine):

| Command | 1,000 records | 1,000,000 records |
| --- | --- | --- |
| `GET` | 0.19 ms | 0.23 ms |
| `HGET` | 0.22 ms | 0.22 ms |
| `HSCAN`, one page | 0.18 ms | 0.16 ms |
| `SCAN`, one page | 0.10 ms | 0.11 ms |
| `XREVRANGE + - COUNT 10` | 0.25 ms | 0.38 ms |
| `XADD` | 2.4 ms | 2.8 ms |
| `XTRIM MAXLEN 10`, one call | 5.6 ms | 3.8 ms |
| `DEL` of the hash, one call | 3.9 ms | 2.6 ms |

## The benchmark's tools

These figures are for 2,000,000 shards and 167 million requests, divided among 240 machines. Each is from one run on a shared
AMD EPYC machine, with generated replies instead of a cluster; [many-machines.md](many-machines.md) has the method.

| Work | Cores | Time | Peak memory | Output |
| --- | --- | --- | --- | --- |
| `pack` | 4 | 4 minutes | 7.3 GB | 165 MB |
| Planning one machine's share | 1 | 1.4 s | 114 MB | 1.1 million requests |
| `report` with 20,000 checked shards | 4 | 40 s | 3.0 GB | |

## Backup and restore

| Transfer | Time | Memory of the command |
| --- | --- | --- |
| Backup of 102 MB across a link | 10.6 to 10.8 s (76% of the link) | 32 MB |
| Restore of 102 MB, to three regions | 18.4 to 18.5 s (44% of the link) | 38 to 88 MB |
| Backup of 102 MB within a region | 0.9 s | |
| Backup of 200 tiny shards, 250 ms from their leader | 12.9 s | |

Measured on `sunkv dev --link-mbit-s 100` with incompressible values, on a busy 32-core AMD EPYC. The first two rows are three runs each.
