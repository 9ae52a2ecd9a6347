# What the fixes after `50749f6` cost together

`50749f6` and `3a7e3e2` ran alternately, three times each, on an idle machine with 32 cores (AMD EPYC):

```sh
sunkv dev --no-latency &
go run ./benchmarks/throughput -address 127.0.0.1:7000 -write-share 0 -duration 8s    # and then -write-share 1
```

| Operations per second | `50749f6` | `3a7e3e2` |
| --- | --- | --- |
| `GET` | 390,521; 399,019; 383,776 | 411,162; 296,506; 413,289 |
| `SET` | 11,751; 11,623; 16,246 | 13,000; 10,600; 16,502 |

No request failed, and neither median is lower. That of `SET` is 11% higher, which these runs cannot tell from noise: at `627649b` it was 11% lower.
The host delayed the second run of `3a7e3e2`. These runs do not cover moves, costly commands or publish and subscribe, where most of the fixes' costs are.

`50749f6` and `91d9b58` replayed `small-irregular` (seed 731904) in the same way, with `GOMAXPROCS=3 sunkv bench SCENARIO`.

| Metric | `50749f6` | `91d9b58` |
| --- | --- | --- |
| Slow arrival reads, % | 0.69; 0.69; 0.69 | 0.65; 0.65; 0.65 |
| All slow reads, % | 0.152; 0.160; 0.162 | 0.173; 0.154; 0.165 |
| Write ratio | 1.27; 1.26; 1.27 | 1.24; 1.25; 1.25 |
| Traffic between regions, MB | 483; 482; 482 | 484; 490; 483 |

No request failed, and no answer was wrong. The medians of all slow reads and of the traffic lie just above the earlier range.

At `3660818`, returning a 300 MB shard to a retained copy after 3 MB of changes made all nodes read 1,253 MB from files and sockets, against a target of 30 MB.
The [comparison before a promotion](bugs/checksums/move_gives_damaged_replica_second_vote.md), which reads the shard on four members, accounts for that amount, and is [an open bug](bugs/checksums/promotion_reads_whole_shard.md).
