# What the fixes after `44e360f7` cost together

`44e360f7` and `a7d4d358` ran alternately, three times each, on a machine with 32 cores (AMD EPYC). Each run started `sunkv dev --no-latency`, and then
`valkey-benchmark -c 64 -r 10000` on one shard, with 150,000 to 1,000,000 requests per command. The script was `return redis.call('incr', KEYS[1])`.

| Requests per second | `44e360f7` | `a7d4d358` |
| --- | --- | --- |
| `GET` | 60,121; 60,775; 45,899 | 58,309; 64,025; 39,364 |
| `SET` | 10,055; 15,366; 14,982 | 14,671; 15,912; 6,650 |
| Script | 11,051; 14,261; 4,291 | 13,760; 15,190; 10,217 |
| `RPUSH` | 12,679; 15,815; 12,101 | 15,517; 16,071; 10,410 |
| `LPOP` | 13,815; 16,110; 7,717 | 14,613; 14,081; 12,711 |

The host delayed the first run of `44e360f7` and the third run of both, so no median is outside the other commit's range. In the undisturbed runs, only `LPOP` was clearly slower, by 9% to 13%.
The benchmark's one thread probably limits `GET`. These runs cover no scenario, no latency between regions, and no later commit.
[Scripts in many shards](bugs/scripts/pipelined_scripts_fill_all_disks.md) are slower.

## With the message budget and the later fixes

The same method at `fa3d2aea`, on an idle machine of that kind, with 60,000 requests per command and 250,000 for `GET`.

| Requests per second | `44e360f7` | `fa3d2aea` |
| --- | --- | --- |
| `GET` | 63,841; 58,480; 63,549 | 63,147; 61,470; 64,666 |
| `SET` | 14,918; 15,023; 15,819 | 15,000; 14,599; 15,377 |
| Script | 14,409; 14,808; 14,688 | 14,164; 14,591; 14,760 |
| `RPUSH` | 15,654; 15,711; 14,885 | 15,588; 15,345; 15,814 |
| `LPOP` | 15,167; 14,684; 14,866 | 14,038; 13,310; 15,117 |

Only the median of `LPOP` is outside the earlier range, and 6% lower. These runs cover no scenario either.

## Scenarios at `5f6d2c4d`

`44e360f7` and `5f6d2c4d` ran alternately, three times each, without warm-up runs or cgo, on an otherwise idle machine of that kind. Each cell lists the seeds 9700000101 to 9700000103, and no run is left out.
The commands were `sunkv bench chat WORKLOAD --seed SEED`, and `sunkv bench SCENARIO` for a `small-irregular` of that seed. Each commit used its own load generator.

No scenario setting was changed. To save time, the four ran concurrently on one disk and on disjoint cores: `surprise` on 8, `machine-failure` on 8, `overlap` on 6 and `small-irregular` on 10.
`overlap` started 190 s late, after the others' preloads. Steal time was 0.06%, 0.06% and 0.23% for `44e360f7`, and 0.02%, 0.10% and 0.49% for `5f6d2c4d`.

All 24 runs had no failed request and no violation. The chat workloads retry a request for 10 s, which only `machine-failure` needed. `small-irregular` had no unchecked key and no expired node lease.

| `surprise` | `44e360f7` | `5f6d2c4d` |
| --- | --- | --- |
| Slow reads of the arriving teams, % | 4.96, 3.98, 3.04 | 5.03, 4.03, 3.04 |
| Their remote reads after the first minute, % | 0.03, 0.34, 0.20 | 0.03, 0.34, 0.20 |
| Slow reads of the home teams, % | 0, 0, 0 | 0.15, 0.03, 0.26 |
| Write ratio of the home teams | 3.48, 3.46, 3.48 | 3.48, 3.46, 3.48 |
| Write ratio of the arriving teams | 5.59, 5.59, 5.59 | 5.59, 5.59, 5.59 |
| MB between regions | 41.2, 41.1, 38.1 | 41.2, 40.9, 38.7 |
| Preload, s | 56, 58, 61 | 68, 71, 67 |

| `machine-failure` | `44e360f7` | `5f6d2c4d` |
| --- | --- | --- |
| Frankfurt's remote reads in the first 10 s, % | 10.3, 9.0, 8.3 | 10.1, 8.1, 8.2 |
| From then until the node returns, % | 0.03, 0.03, 0.05 | 0.03, 0.03, 0.05 |
| In the 30 s after its return, % | 0, 0, 0 | 0, 0, 0 |
| Write ratio | 1.69, 1.64, 1.62 | 1.68, 1.64, 1.62 |
| Retries | 12, 9, 15 | 8, 8, 16 |
| MB between regions | 666, 665, 663 | 666, 665, 663 |
| Preload, s | 27, 31, 26 | 32, 34, 32 |

| `overlap`, without bounded clocks | `44e360f7` | `5f6d2c4d` |
| --- | --- | --- |
| Slow actions without local delay, % | 2.34, 3.49, 3.18 | 2.34, 3.71, 3.17 |
| Write ratio | 2.34, 2.52, 2.28 | 2.33, 2.54, 2.28 |
| Write p99, ms | 325, 409, 324 | 324, 324, 325 |
| Deliveries of 500 ms or more, % | 0.69, 3.15, 0.39 | 0.67, 0.49, 0.39 |
| MB between regions | 50.3, 47.5, 51.8 | 50.4, 48.4, 51.9 |

| `small-irregular` | `44e360f7` | `5f6d2c4d` |
| --- | --- | --- |
| Slow arrival reads, % | 0.45, 0.44, 0.66 | 0.46, 0.48, 0.63 |
| Slow reads, % | 0.11, 0.09, 0.12 | 0.11, 0.10, 0.11 |
| Write ratio | 1.22, 1.19, 1.19 | 1.22, 1.21, 1.19 |
| That of multi-region shards | 1.53, 1.54, 1.50 | 1.54, 1.62, 1.50 |
| Write p99, ms | 256, 253, 254 | 256, 269, 254 |
| Stored copies | 3.38, 3.36, 3.47 | 3.38, 3.36, 3.47 |
| MB between regions | 496, 469, 571 | 496, 471, 570 |
| The generator's delay at p99.9, ms | 1.8, 1.8, 2.2 | 1.6, 1.7, 2.5 |
| Whole run with preload and check, s | 451, 460, 461 | 464, 467, 468 |

Two costs appear on every seed, and neither was traced:

- The preloads of `surprise` and `machine-failure` took 10% to 23% longer. They shared the disk with each other and with that of `small-irregular`.
- The home teams of `surprise` had 0.03% to 0.26% of slow reads instead of none.

On the second seed alone, `small-irregular` had slower writes and more slow arrival reads, and `overlap` had more slow actions but a lower write p99. One run per seed cannot separate that from variation between runs.
**The home teams' slow reads did not reproduce** in six runs of `4dc9f346` and `8bce2f12`, on a busy machine and on those two seeds. Three had no cgo. For lack of disk space, none had the whole workload:
two had only its large shard, two only the other three, and two had all four at 40% to 60% of their size. No read was `remote_despite_lease`. Two runs had slow reads at home, all of them `local_delay`.
In two runs, a further client read each shard at its leader about 25 times a second, and none of those 15,416 reads took 40 ms. The cause is still unknown.
The client gives that label to any read of the leader's region that takes a round trip, so a local stall of 70 ms would get it too.

Both commits miss the target of 0.35% for slow arrival reads on every seed, and that of 2.5 for the write ratio of `overlap` on the second.

## Throughput at `5f6d2c4d`

The method of the first section, without cgo or warm-up runs, and with `valkey-benchmark` 9.1.0. Steal time was at most 0.02%. Each command had 120,000 requests, and `GET` 500,000.
`SET`, `GET` and the script used 10,000 keys of one shard, and `RPUSH` and `LPOP` one list.

| Requests per second | `44e360f7` | `5f6d2c4d` | Change of the median |
| --- | --- | --- | --- |
| `GET` | 70,028; 66,916; 59,418 | 63,890; 64,944; 69,252 | -3% |
| `SET` | 15,611; 14,762; 14,037 | 13,996; 14,071; 15,769 | -5% |
| Script | 15,605; 14,274; 13,581 | 12,862; 12,612; 14,510 | -10% |
| `RPUSH` | 12,709; 14,907; 15,129 | 13,870; 13,463; 15,478 | -7% |
| `LPOP` | 13,803; 14,767; 15,510 | 13,274; 13,765; 14,757 | -7% |

Every median is lower, and those of the script and `LPOP` are below the range of `44e360f7`. All ranges overlap, and one commit's runs differ by up to 19%, so three runs do not establish the size of the cost.
`valkey-benchmark` reported no error. In every run the script's counters added up to 120,000, and the list had 120,000 elements after the pushes and none after the pops. Other replies were not checked.

## Returning to a retained copy

A shard of 300 MB returned to a region that had kept its copy, after 1% was appended. Until the move had ended, all nodes together read under 1 MB from files and sockets at `44e360f7`, and 321 MB at `49fccf11` (one run each).
The receiver now [scans its copy before it serves](bugs/checksums/replica_serves_undetected_damage.md), which `44e360f7` did a minute later. That misses the earlier limit of 30 MB for this case.
A scan at the time of retention would meet the limit, but would serve damage that arises in the hours until the return.

## Scenarios and throughput at `70ad435b`

The methods are those of `5f6d2c4d`, with the new seeds 9700000201 and 9700000202. For lack of time, the scenarios ran only twice per commit. No run is left out.
Steal time was at most 0.06%. All 16 runs had no failed request and no violation, and `small-irregular` had no unchecked key and no expired node lease.

| Scenario | Metric | `44e360f7` | `70ad435b` |
| --- | --- | --- | --- |
| `surprise` | Slow reads of the arriving teams, % | 2.25, 2.29 | 2.23, 2.17 |
| | Their remote reads after the first minute, % | 0.13, 0.19 | 0.13, 0.19 |
| | Slow reads of the home teams, % | 0, 0 | 0.16, 0.62 |
| | Write ratio of the home teams | 3.50, 3.51 | 3.50, 3.51 |
| | Write ratio of the arriving teams | 5.59, 5.59 | 5.59, 5.59 |
| | MB between regions | 40.3, 38.4 | 39.9, 37.3 |
| | Preload, s | 64, 72 | 67, 68 |
| `machine-failure` | Frankfurt's remote reads in the first 10 s, % | 5.9, 7.9 | 7.2, 7.8 |
| | From then until the node returns, % | 0.04, 0.03 | 0.04, 0.03 |
| | In the 30 s after its return, % | 0, 0.09 | 0, 0.13 |
| | Write ratio | 1.67, 1.72 | 1.68, 1.71 |
| | Retries | 14, 24 | 18, 23 |
| | MB between regions | 662, 664 | 663, 664 |
| | Preload, s | 31, 39 | 36, 39 |
| `overlap` | Slow actions without local delay, % | 3.22, 4.79 | 3.21, 3.98 |
| | Write ratio | 2.31, 2.80 | 2.31, 2.31 |
| | Write p99, ms | 324, 409 | 324, 324 |
| | Deliveries of 500 ms or more, % | 0.32, 4.99 | 0.31, 0.74 |
| | MB between regions | 48.8, 56.9 | 48.9, 55.3 |
| `small-irregular` | Slow arrival reads, % | 0.61, 0.61 | 0.60, 0.64 |
| | Slow reads, % | 0.12, 0.10 | 0.12, 0.11 |
| | Write ratio | 1.20, 1.23 | 1.19, 1.24 |
| | That of multi-region shards | 1.49, 1.64 | 1.49, 1.67 |
| | Write p99, ms | 253, 265 | 253, 266 |
| | Stored copies | 3.35, 3.40 | 3.35, 3.40 |
| | MB between regions | 476, 509 | 476, 509 |
| | The generator's delay at p99.9, ms | 1.7, 1.5 | 1.6, 1.6 |
| | Whole run with preload and check, s | 455, 470 | 463, 467 |

| Requests per second | `44e360f7` | `70ad435b` | Change of the median | That of `5f6d2c4d` |
| --- | --- | --- | --- | --- |
| `GET` | 70,602; 65,972; 63,036 | 64,784; 69,185; 64,549 | -2% | -3% |
| `SET` | 17,613; 16,748; 16,639 | 15,472; 16,968; 10,705 | -8% | -5% |
| Script | 15,732; 16,293; 15,877 | 14,528; 15,146; 13,862 | -8% | -10% |
| `RPUSH` | 16,918; 16,267; 16,504 | 15,047; 16,414; 15,496 | -6% | -7% |
| `LPOP` | 16,396; 15,470; 12,807 | 14,888; 15,353; 13,588 | -4% | -7% |

Steal time was 0.32% and 0.68% in the third pair of throughput runs, and about 0.01% in the others. The counters and the list's length were correct in every run.

**Worse than `44e360f7`:**

- The home teams of `surprise` have slow reads on both seeds. The client classified all of them as `remote_despite_lease`. They were not traced.
- The script is slower in every run, and the ranges do not overlap. The medians of `SET` and `RPUSH` are below the range of `44e360f7`, but those ranges overlap.
- On the first seed alone, `machine-failure` had more remote reads in the first 10 s and more retries, and both preloads took longer.
  On the second alone, `machine-failure` had more remote reads after the return, and `small-irregular` had more slow reads and slower writes. One run per seed cannot separate that from variation between runs.

**Worse than `5f6d2c4d`:** that commit did not run again, and its seeds differ, so only each commit's difference from `44e360f7` is comparable.
The home teams' slow reads reach 0.62% instead of 0.26%, and `SET` loses 8% instead of 5%. So few runs establish neither. The preloads are no longer slower on every seed.

Both commits miss the target of 0.35% for slow arrival reads on both seeds. Only `44e360f7` misses the targets of `overlap`, on the second.

## Throughput at `24018e6f`

The method is that of `5f6d2c4d`. The lists' lengths were correct in every run, and other replies were not checked. The scenarios did not run again.

| Requests per second | `44e360f7` | `24018e6f` |
| --- | --- | --- |
| `GET` | 59,495; 61,637; 66,899 | 53,271; 69,310; 67,349 |
| `SET` | 12,927; 13,357; 16,416 | 12,456; 15,494; 17,019 |
| Script | 12,303; 12,921; 15,306 | 12,126; 14,376; 14,697 |
| `RPUSH` | 11,025; 13,771; 15,827 | 12,815; 15,306; 15,034 |
| `LPOP` | 13,565; 15,271; 15,867 | 12,244; 15,269; 14,811 |

Both commits got faster from run to run, by up to 44%, so these runs show no difference and rule out only a large one.
The largest new costs are elsewhere: [each backup reads all its data](bugs/backup/r41_complete_backup_cannot_be_restored.md), and [writes wait for a second location](bugs/placement/r44_two_voters_share_a_location.md).
