# Figures of `0395596`

These were the published figures of that commit, unless they name another. [docs/performance.md](../docs/performance.md) has the current ones, and [final-runs.md](final-runs.md) the individual runs.
Figures in **bold** missed their target. `0cdcc34` is the first release, measured again.

Unless a section says otherwise, all nodes and the load shared one virtual machine with AMD EPYC cores and one disk. Such machines vary in speed by up to a factor of 2.
† marks a run on 8 cores of a busy machine, whose disk also served other scenarios and the test suite. Its latencies are higher.
Below, `scale NAME FLAGS` stands for:

```sh
go test ./test/scale -run '^$' -benchtime 1x -timeout 1h -bench NAME FLAGS    # -binary PATH measures another build
```

## Arrivals

The scenario `standard` has 10,000 shards and 3 GB on 12 nodes in six emulated regions, for two days of 480 s. 15% of its shards have teams in several regions.
`irregular` is half that size, and adds large busy shards, launches, new teams and changed hours. In `wrong-forecast`, half of the multi-region shards contradict their history.
These scenarios are not in the repository; `sunkv scenario generate` writes [similar ones](../docs/reference/scenarios.md).

```sh
GOMAXPROCS=3 sunkv bench SCENARIO --json report.json    # with the load generator's process at nice -10
```

| Three fresh seeds (target) | `standard`, 8 cores; the third † | `irregular` † | `wrong-forecast` † |
| --- | --- | --- | --- |
| Slow arrival reads, % | 0.15, **0.24, 1.40** (0.2) | **1.38**, 0.81, 0.64 (1) | 2.16, 2.38, 2.16 (4) |
| Points of that from local delay or a late load generator | 0.08, 0.09, 1.23 | 1.02, 0.39, 0.33 | 0.52, 0.61, 0.44 |
| Slow reads, % | 0.09, 0.09, **1.05** (0.3) | **0.68, 0.49, 0.39** (0.3) | 0.63, 0.78, 1.12 |
| Arrivals whose first read was fast, % | 98.9, 98.7, **97.46** (97.5) | 93.5, 94.2, 94.8 | 74.4, 76.6, 73.7 |
| Write ratio | 1.149, 1.136, **1.302** (1.15) | 1.352, 1.333, 1.342 | 1.519, 1.498, 1.369 |
| Multi-region write ratio | 1.39, 1.39, 1.55 (1.6) | 1.71, 1.71, 1.75 (1.8) | 1.99, 1.97, 1.85 |
| Stored copies | 3.31, 3.25, 3.27 (3.35) | 3.41, 3.33, 3.33 (3.5) | 3.32, 3.35, 3.40 |
| Data staged on day 2, % | 0.7, 0.9, 1.1 (2) | 1.9, 1.5, 1.4 (5) | 0.5, 0.7, 1.4 |

No request failed, and no history had a violation. In a day, no shard exceeded 8 handoffs, 9 voter swaps or 5 new learners; the limits are 8, 12 and 16.

Earlier versions ran alternately with this one, on 6 cores. `small-irregular` is half of `irregular`, and `small` a fifth of `standard`.

| Slow arrival reads, % | sunkv | Earlier version |
| --- | --- | --- |
| `small-irregular` | 0.92, 0.39, 0.47 | `0cdcc34`: 4.01, 2.43, 2.83, with 1% to 3% faster writes |
| `small` | 0.23, 1.29, 0.16 | `baseline` (`d748487`): 0.62, 1.50, 0.91, with 1% to 3% slower writes |

The first seed of `small` had 12% with `--policy reactive`, and 57% with `static` †. `go run ./benchmarks/plot` draws the three runs:

![Share of slow reads through two days, with and without placement](../docs/images/slow-reads.svg)

## Storage

`scale Storage -node-flags=--cache-mib=2048` loads ten shards on four nodes without link delays, copies them to a new region, and then returns to the retained copies three times, checking the answers.
`-stored-mb` and `-stored-shards` set the size, and `0cdcc34` is in parentheses. Up to four clusters ran on 8 cores each of a machine with 32, and copied in turn.

| | Target | 3 GB of streams, three runs | 3 GB of strings | Streams in one shard of 3 GB | 300 MB of streams |
| --- | --- | --- | --- | --- | --- |
| MB read to return to an unchanged copy | 1 | 0.18, 0.18, **22** (2,282 to 2,586) | 0.22 | 0.02 | 0.17 |
| Data read after 1% was appended | 10% | 1.1% to 1.7% (78% to 88%) | 1.9% | 1.1% | 1.4% |
| After 1% scattered changes | 25% | 0.03% (64% to 69%) | 1.1% | 0.03% | 0.08% |
| Cold copy, MB/s | 250 | 364, 708, 644 (125, 167, 135) | 548 | 270 | 396 |
| CPU seconds per GB copied | 12 | **13.1**, 8.1, 8.8 (40, 22, 35) | 10.6 | 9.5 | 9.3 |
| Bytes written per byte copied | 1.2 | 1.10 (3.4 to 4.1) | 1.19 | 1.10 | 1.09 |
| Bytes written per byte loaded | 6 | 4.4 to 5.5 (12.4 to 13.0) | 5.6 | 3.9 | 3.1 |
| Read p99 in a cold copy's first minute, ms | 10 | **52**, 1.9, 1.7 (18, 2.0, 1.7) | **27** | **22** | 1.7 |

The first run and the two middle columns ran together, while the host withheld processor time. Kernel threads add at most 0.1 CPU seconds per GB. A cache under 2 GiB makes a load write more.

`scale UncachedWrites` overwrites records that are in no cache, beside another shard whose write p50 is otherwise about 63 ms. That should rise by at most 10%.
`-uncached-bytes` and `-uncached-shards` set the size.

| Data | Writes a second | Other shard's p50, ms |
| --- | --- | --- |
| 30 MB | 32,900 | 65 |
| 300 MB, three runs on 16 cores | 16,400 to 16,900 (5,300 to 5,500) | 65 (524 to 564) |

`go run ./benchmarks/restore -shard-count N -keys-per-shard K` restores values of 1 KB into six regions. Every shard ended up led from its home.

| Backup | Target | Result |
| --- | --- | --- |
| One shard of 300 MB, three runs on 16 cores | 100 MB/s | **83 to 89** (34) |
| 10,000 shards of 10 KB, likewise | 1,000 shards/s | 1,353 to 1,394 |

## Work per core

`benchmarks/peers/run.sh -systems sunkv,etcd -duration 5s` runs each store with three replicas and synced writes, on two cores per server of an idle machine with 32.
Cells are CPU µs per request over all replicas, as medians of three alternating runs. The production rate is 5,000 reads and 500 writes a second over 2,000 shards.

| | Target | sunkv | `0cdcc34` | etcd |
| --- | --- | --- | --- | --- |
| Linearizable GET | A fifth of etcd | 17.9 | 20.9 | 135 |
| GET, pipelines of 16 | `0cdcc34` plus 10% | 2.73 | 2.91 | 68 |
| SET, pipelines of 16 | Half of etcd | 59 (58 to 74) | 50 (47 to 83) | 129 (107 to 141) |
| Production rate | Half of etcd | 154 | 231 | 437 |
| The leader's cores at that rate | 0.5 | **0.55** | 0.75 | 1.33 |

These builds have `CGO_ENABLED=0`. With cgo, which is Go's default, a node cannot set its own [timer slack](timer-slack.md), and the last two rows are 189 and **0.66**.
At the production rate, kernel threads add 9 to 11 µs for each store.

## Idle cost

`scale IdleCluster` puts 50,000 replicas on each of three nodes, which share 8 cores. Each figure is from one run.

| | Target | Result |
| --- | --- | --- |
| Heap per replica † | 6 KB | **6,037 bytes** |
| Resident memory | | 880 MB |
| Share of a core, with 2 peers † | 2% | 1.5% |
| Serving after a restart | 10 s | 8.3 s; all shards led after 16.4 s |

## Fan-out

`go test ./benchmarks/fanout -bench . -benchtime 1x -duration 4s -idle 26s`, three runs on 6 cores. The target for each row is 10 ms.

| | p99, ms |
| --- | --- |
| Delivery to 10,000 subscribers of 1,000 channels, beyond the one-way delay | 2.0 to 2.8 |
| Of ten channels | 4.6 to 6.9 |
| Of one channel | **14.2 to 15.7** |
| GET from a client that tails 10,000 shards | 2.2 to 5.1 |
| GET of the unaffected shards, while the region that leads the others fails | 3.1 to 4.5 |

No tail missed an entry through that failure, during which the p99 of entries was 2.3 to 2.6 s. 10,000 idle tails cost the cluster 0.2 cores.

## Faults

The scenario `faults` has ten faults, including region failures at a wave's peak, a rolled-back disk and a wiped one. It ran like the other scenarios, without a violation.

| | Target | Three seeds † |
| --- | --- | --- |
| Slow arrival reads | 4.15% | 1.50%, 1.37%, 0.76% |
| Failed requests | 0.7% | 0.15%, 0.35%, 0.16% |
| Longest time without a successful write | 5 s | 2.8, 2.9, 2.7 s |

The [fault suite](independent-check.md#real-processes) missed these bounds. After all links failed for 15 s, two of three runs took **6.7 and 7.4 s** to recover (target 5 s).
After a short failure of all links, four runs took at most 4.7 s, but two of four at `94d0f14` took **5.1 and 5.3 s**. In a rolling restart at that commit, **1 of 94,019** requests failed (target 0).

`go test ./internal/control/balancing -run '^$' -bench Repair -benchtime 1x` repairs a failed node in virtual time, at a thousandth of the sizes and rates, without other traffic.
At commit `5ad06f2a`, 2.4 TB took 22.7, 23.5 and 22.9 minutes from the start of the repair, where the links allow 19. It assumes that a node sends 270 MB/s.
[Nodes that an earlier release has placed](repair-spread.md) need up to **80 minutes**.

## The storm

`scale Storm` floods a link with copies, and then halves its capacity without notice. Copies must use 75% of the spare capacity and raise the p99 of live writes by at most 15%.
Three of three runs passed on an otherwise idle machine: copies used 83% to 87%, and p99 rose by at most 7%. All three runs † failed, with rises of **35% to 65%**.
On [18 machines](staging-storm.md#separate-machines-at-0395596), **two of three** passed. Copies used 77% to 83%, and the failed run raised p99 by **20%**.

## Sixty machines

`large-irregular` is one day of `irregular` with 100,000 shards. It [ran](cluster-runs.md#large-irregular-with-relayed-reads), by [these steps](../docs/reference/benchmarking.md#many-machines), on 60 machines of 2 cores with real delays and links of 40 Mbit/s.
In a second, shorter run at `3f57cb5`, a node of tokyo was killed at its peak, and later that whole region, which is not the busiest. Neither run had a violation.

| | Target | Result |
| --- | --- | --- |
| Slow arrival reads without failures | 1.5% | 0.53%; none of 25.9 million requests failed |
| Last election after the node's failure, and the region's | 5 s | 3.0 and 4.8 s |
| Reads refused later than 5 s after a return | 0 | 0 |
