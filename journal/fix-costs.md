# What the fixes after `50749f6` cost together

`50749f6` and `627649b` ran alternately, three times each, on an idle machine with 32 cores (AMD EPYC):

```sh
sunkv dev --no-latency &
go run ./benchmarks/throughput -address 127.0.0.1:7000 -write-share 0 -duration 8s    # and then -write-share 1
```

| Operations per second | `50749f6` | `627649b` |
| --- | --- | --- |
| `GET` | 350,704; 397,912; 354,656 | 388,230; 390,990; 414,914 |
| `SET` | 12,022; 16,686; 16,968 | 15,649; 14,208; 14,803 |

No request failed, and both medians lie within the earlier range. That of `SET` is 11% lower, which these runs cannot tell from noise: at `6172743` it was 5% higher.
The host delayed the first and third run of `50749f6`. These runs do not cover moves, costly commands or publish and subscribe, where most of the fixes' costs are.

`50749f6` and `222c6be` then replayed `small-irregular` (seed 731904) in the same way, with `GOMAXPROCS=3 sunkv bench SCENARIO`. Other tenants of the host delayed the second run of each.

| Metric | `50749f6` | `222c6be` |
| --- | --- | --- |
| Slow arrival reads, % | 0.63; 2.28; 0.75 | 0.59; 0.95; 0.62 |
| All slow reads, % | 0.15; 1.79; 0.18 | 0.20; 0.30; 0.17 |
| Write ratio | 1.24; 1.34; 1.27 | 1.26; 1.28; 1.24 |
| Traffic between regions, MB | 482; 475; 483 | 484; 489; 490 |

No request failed, and no answer was wrong. Only the traffic lies above the earlier range, by about 1%.

At `3660818`, returning a 300 MB shard to a retained copy after 3 MB of changes made all nodes read 1,253 MB from files and sockets, against a target of 30 MB.
The [comparison before a promotion](bug-R5.md), which reads the shard on four members, accounts for that amount, and is [an open bug](bug-promotion_reads_whole_shard.md).
