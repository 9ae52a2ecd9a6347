# Runs behind the figures of `0395596`

The one-machine runs for [these figures](figures-of-0395596.md), a page that has the commands. "New" is `0395596`, "old" `0cdcc34` and "base" `d748487`, built with cgo except for `benchmarks/peers`.
Seeds 10201 to 10203 were chosen in advance. No run is left out, and none reported a wrong answer.

## Method, and its mistakes

- **The busy machine was a poor choice.** Up to four scenarios ran on three groups of 8 cores, beside the test suite and on one disk. `standard` had 1.23 points of local delay there, and under 0.1 on machines of its own. The storm failed three times there, so three runs were added on an idle machine.
- Storage, restore, latency and the peers ran on otherwise idle machines with 32 cores. A temporary patch paused `BenchmarkStorage` between its phases, so that clusters loaded and read at once, but copied in turn. The last round ran beside two idle clusters.
- Those machines' processors waited for their host: 1,674 s in all during the first storage round, 736 s in the first old latency round, and 33 s in the third new round of the peers.
- An invalid run of `BenchmarkReadLatency` prints no figures. The fourth from disk was patched to print them.
- The driver truncated the output of `BenchmarkIdleCluster`, which lost its heap and CPU figures. With 12 regions, the largest node had 897 MB resident.
- 30 GB does not fit the disk. The tenfold restore and uncached writes, and the old restore of small shards, were not run.

## Surprises

- **Cached read p99 is still worse than the first release's** in four of six pairs, and the other two had the stalled host. Write p99 is better. From disk, copies arrived in 26, 17, 21 and 14 of 30 seconds; the old code failed that guard once in three runs, with 18.
- One return to an unchanged copy read 21.5 MB instead of 0.18. The cause is unknown; the counter includes compactions.
- Cold read p99 missed 10 ms in the whole first storage round, for the old code too. Strings and the single shard were not repeated.
- SET meets half of etcd's cost by the medians, but in only one of three rounds taken singly.

## Every run

| In order | New | Old | etcd |
| --- | --- | --- | --- |
| GET, µs | 18.35, 17.36, 17.94 | 21.11, 20.85, 19.00 | 149.6, 119.7, 135.4 |
| GET-16 | 2.85, 2.63, 2.73 | 3.07, 2.91, 2.46 | 78.9, 63.6, 68.4 |
| SET-16 | 73.7, 57.5, 59.1 | 82.9, 49.6, 47.4 | 141.4, 106.6, 128.7 |
| Production | 154, 138, 181; cgo 189, 175, 235 | 245, 227, 231 | 437, 426, 441 |
| Its kernel threads | 9.3, 8.8, 10.2; cgo 9.9, 9.7, 11.2 | 10.3, 9.2, 9.3 | 9.9, 8.8, 9.0 |
| Leader's cores | 0.55, 0.50, 0.62; cgo 0.66, 0.62, 0.80 | 0.78, 0.75, 0.74 | 1.35, 1.30, 1.33 |
| Cached peak, requests/s | 50,029, 57,494, 60,347 | 45,813, 57,744, 65,691 | |
| Write p99 at 70%, during/after staging | 303/293, 369/305, 348/301 | 590/311, 315/277, 515/296 | |
| At 45,000/s | 386/293, 398/344, 376/292 | 1,081/812, 459/334, 453/389 | |
| From disk | fourth run 688/337 | invalid, 562/278, 2,000/741 | |
| Cached on 4 cores | 414/317 | | |
| Uncached writes/s | 16,911, 16,389, 16,762 | 5,283, 5,319, 5,499 | |
| Restore of 300 MB, MB/s | 82.5, 88.7, 83.3 | 34.1, 33.7, 34.3 | |
| Restore, shards/s | 1,353, 1,394, 1,370 | | |
| Written per byte loaded | 5.50, 4.40, 4.83 | 12.36, 12.77, 13.03 | |
| Storm, idle: p99 with/without copies at 9 and 4.5 Mbit/s | 78/76, 82/78; 78/76, 84/78; 78/76, 83/78 | | |
| Storm, busy | 123/87, 99/113; 94/92, 124/91; 163/99, 90/99 | | |

The third new runs of uncached writes and of the 300 MB restore were on another machine than their pairs. [The earlier runs](second-release-runs.md#every-run) explain the fields below.

```text
8 cores
new-standard-10201-predictive arr 0.152 cpu 0.076 slow 0.093 rdy 98.9 wr 1.149 mr 1.385 cp 3.312 st2 0.69 wan2 310 err% 0.000 handoffs=7 voter_changes=6 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=677

8 cores
new-standard-10202-predictive arr 0.244 cpu 0.094 slow 0.090 rdy 98.7 wr 1.136 mr 1.385 cp 3.249 st2 0.94 wan2 309 err% 0.000 handoffs=8 voter_changes=6 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=670

6 cores
new-small-irregular-10201-predictive arr 0.924 cpu 0.009 slow 0.193 rdy 95.1 wr 1.239 mr 1.616 cp 3.474 st2 1.34 wan2 95 err% 0.000 handoffs=5 voter_changes=6 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=579
new-small-irregular-10202-predictive arr 0.391 cpu 0.014 slow 0.127 rdy 95.3 wr 1.230 mr 1.610 cp 3.422 st2 0.68 wan2 89 err% 0.000 handoffs=6 voter_changes=6 learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=596
new-small-irregular-10203-predictive arr 0.472 cpu 0.048 slow 0.122 rdy 94.8 wr 1.242 mr 1.650 cp 3.389 st2 1.21 wan2 90 err% 0.000 handoffs=8 voter_changes=6 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=714
old-small-irregular-10201-predictive arr 4.012 cpu 0.024 slow 0.545 rdy 94.7 wr 1.218 mr 1.582 cp 3.373 st2 7.31 wan2 129 err% 0.000 handoffs=5 voter_changes=9 error_count=0 violation_count=0 max_unavailable_ms=601
old-small-irregular-10202-predictive arr 2.432 cpu 0.036 slow 0.561 rdy 95.0 wr 1.213 mr 1.556 cp 3.284 st2 1.42 wan2 85 err% 0.000 handoffs=6 voter_changes=10 error_count=0 violation_count=0 max_unavailable_ms=597
old-small-irregular-10203-predictive arr 2.829 cpu 0.052 slow 0.569 rdy 94.4 wr 1.209 mr 1.576 cp 3.327 st2 1.23 wan2 79 err% 0.000 handoffs=8 voter_changes=10 error_count=0 violation_count=0 max_unavailable_ms=559

6 cores
base-small-10201-predictive arr 0.620 cpu 0.367 slow 0.277 rdy 98.0 wr 1.190 mr 1.496 cp 3.253 st2 0.90 wan2 68 err% 0.000 handoffs=5 voter_changes=8 error_count=0 violation_count=0 max_unavailable_ms=583
base-small-10202-predictive arr 1.504 cpu 1.125 slow 1.141 rdy 97.9 wr 1.255 mr 1.556 cp 3.230 st2 2.58 wan2 79 err% 0.000 handoffs=5 voter_changes=10 error_count=0 violation_count=0 max_unavailable_ms=579
base-small-10203-predictive arr 0.910 cpu 0.647 slow 0.392 rdy 98.6 wr 1.189 mr 1.490 cp 3.213 st2 0.59 wan2 64 err% 0.000 handoffs=4 voter_changes=9 error_count=0 violation_count=0 max_unavailable_ms=558
new-small-10201-predictive arr 0.230 cpu 0.115 slow 0.136 rdy 98.2 wr 1.178 mr 1.453 cp 3.355 st2 0.76 wan2 63 err% 0.000 handoffs=6 voter_changes=7 learner_changes=3 error_count=0 violation_count=0 max_unavailable_ms=588
new-small-10201-reactive arr 12.301 cpu 0.074 slow 0.727 rdy 17.9 wr 1.204 mr 1.655 cp 3.262 st2 1.07 wan2 64 err% 0.000 handoffs=5 voter_changes=5 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=561
new-small-10202-predictive arr 1.292 cpu 1.119 slow 0.611 rdy 97.8 wr 1.247 mr 1.509 cp 3.287 st2 1.48 wan2 68 err% 0.000 handoffs=5 voter_changes=5 learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=572
new-small-10203-predictive arr 0.157 cpu 0.043 slow 0.070 rdy 98.9 wr 1.151 mr 1.417 cp 3.270 st2 0.67 wan2 61 err% 0.000 handoffs=4 voter_changes=6 learner_changes=3 error_count=0 violation_count=0 max_unavailable_ms=565
fanout-1.txt BenchmarkDelivery/channels=1-6 1 13851135477 ns/op 6.239 arrival-p50-ms 14.08 arrival-p99-ms 7.967 excess-p50-ms 14.21 excess-p99-ms BenchmarkDelivery/channels=10-6 1 12776533626 ns/op 2.847 arrival-p50-ms 6.143 arrival-p99-ms 3.183 excess-p50-ms 6.911 excess-p99-ms BenchmarkDelivery/channels=100-6 1 11922391553 ns/op 1.375 arrival-p50-ms 3.151 arrival-p99-ms 1.607 excess-p50-ms 3.471 excess-p99-ms BenchmarkDelivery/channels=1000-6 1 12517235506 ns/op 0.6750 arrival-p50-ms 2.175 arrival-p99-ms 0.7950 excess-p50-ms 2.751 excess-p99-ms BenchmarkTails-6 1 93475531829 ns/op 0.1050 empty-cores 11.60 empty-link-kB/s 86.53 entry-p50-ms 123.9 entry-p99-ms 0 failures 0.5390 get-p50-ms 2.671 get-p99-ms 0.3342 idle-cores 40.36 idle-link-kB/s 0 missing-entries 598.0 outage-entry-p50-ms 2310 outage-entry-p99-ms 0 outage-failures 0.3910 outage-get-p50-ms 3.087 outage-get-p99-ms 0 outage-missing-entries PASS
fanout-2.txt BenchmarkDelivery/channels=1-6 1 12331438628 ns/op 6.143 arrival-p50-ms 14.72 arrival-p99-ms 7.295 excess-p50-ms 15.68 excess-p99-ms BenchmarkDelivery/channels=10-6 1 12203410676 ns/op 2.511 arrival-p50-ms 5.535 arrival-p99-ms 2.751 excess-p50-ms 5.695 excess-p99-ms BenchmarkDelivery/channels=100-6 1 11907638148 ns/op 1.375 arrival-p50-ms 2.527 arrival-p99-ms 1.607 excess-p50-ms 2.767 excess-p99-ms BenchmarkDelivery/channels=1000-6 1 11945242455 ns/op 0.5710 arrival-p50-ms 1.743 arrival-p99-ms 0.6710 excess-p50-ms 2.015 excess-p99-ms BenchmarkTails-6 1 92717837402 ns/op 0.1100 empty-cores 11.84 empty-link-kB/s 101.9 entry-p50-ms 137.2 entry-p99-ms 0 failures 0.7350 get-p50-ms 5.055 get-p99-ms 0.3296 idle-cores 39.41 idle-link-kB/s 0 missing-entries 892.9 outage-entry-p50-ms 2638 outage-entry-p99-ms 0 outage-failures 0.5470 outage-get-p50-ms 4.511 outage-get-p99-ms 0 outage-missing-entries PASS
fanout-3.txt BenchmarkDelivery/channels=1-6 1 12491657704 ns/op 6.079 arrival-p50-ms 13.63 arrival-p99-ms 7.359 excess-p50-ms 14.59 excess-p99-ms BenchmarkDelivery/channels=10-6 1 11955056679 ns/op 2.431 arrival-p50-ms 4.415 arrival-p99-ms 2.639 excess-p50-ms 4.607 excess-p99-ms BenchmarkDelivery/channels=100-6 1 11682351557 ns/op 1.103 arrival-p50-ms 1.951 arrival-p99-ms 1.263 excess-p50-ms 2.143 excess-p99-ms BenchmarkDelivery/channels=1000-6 1 11623161245 ns/op 0.5790 arrival-p50-ms 2.007 arrival-p99-ms 0.6870 excess-p50-ms 2.335 excess-p99-ms BenchmarkTails-6 1 92898085605 ns/op 0.09000 empty-cores 11.62 empty-link-kB/s 83.97 entry-p50-ms 109.1 entry-p99-ms 0 failures 0.4430 get-p50-ms 2.175 get-p99-ms 0.3181 idle-cores 40.38 idle-link-kB/s 0 missing-entries 679.9 outage-entry-p50-ms 2490 outage-entry-p99-ms 0 outage-failures 0.4190 outage-get-p50-ms 3.167 outage-get-p99-ms 0 outage-missing-entries PASS

The busy machine
new-faults-10201-predictive arr 1.504 cpu 0.182 slow 2.314 rdy 96.4 wr 1.377 mr 1.711 cp 3.324 st2 14.10 wan2 215 err% 0.153 handoffs=7 voter_changes=6 learner_changes=7 error_count=2397 violation_count=0 max_unavailable_ms=2804
new-faults-10202-predictive arr 1.372 cpu 0.639 slow 4.328 rdy 96.2 wr 1.595 mr 1.905 cp 3.281 st2 13.46 wan2 235 err% 0.351 handoffs=8 voter_changes=6 learner_changes=6 error_count=5638 violation_count=0 max_unavailable_ms=2913
new-faults-10203-predictive arr 0.758 cpu 0.111 slow 1.989 rdy 96.8 wr 1.380 mr 1.765 cp 3.261 st2 13.43 wan2 210 err% 0.158 handoffs=7 voter_changes=7 learner_changes=7 error_count=2453 violation_count=0 max_unavailable_ms=2703
new-irregular-10201-predictive arr 1.379 cpu 1.021 slow 0.681 rdy 93.5 wr 1.352 mr 1.712 cp 3.414 st2 1.93 wan2 204 err% 0.000 handoffs=8 voter_changes=8 learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=997
new-irregular-10202-predictive arr 0.814 cpu 0.389 slow 0.487 rdy 94.2 wr 1.333 mr 1.712 cp 3.328 st2 1.52 wan2 189 err% 0.000 handoffs=8 voter_changes=6 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=921
new-irregular-10203-predictive arr 0.639 cpu 0.333 slow 0.392 rdy 94.8 wr 1.342 mr 1.752 cp 3.328 st2 1.38 wan2 186 err% 0.000 handoffs=8 voter_changes=7 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=867
new-small-10201-static arr 57.412 cpu 0.953 slow 13.822 rdy 36.9 wr 1.640 mr 2.669 cp 3.002 st2 0.00 wan2 106 err% 0.000 handoffs=0 voter_changes=0 learner_changes=0 error_count=0 violation_count=0 max_unavailable_ms=736
new-standard-10203-predictive arr 1.395 cpu 1.229 slow 1.053 rdy 97.5 wr 1.302 mr 1.553 cp 3.271 st2 1.10 wan2 309 err% 0.000 handoffs=8 voter_changes=8 learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=1409
new-wrong-forecast-10201-predictive arr 2.164 cpu 0.522 slow 0.634 rdy 74.4 wr 1.519 mr 1.992 cp 3.315 st2 0.49 wan2 74 err% 0.000 handoffs=8 voter_changes=8 learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=1307
new-wrong-forecast-10202-predictive arr 2.384 cpu 0.610 slow 0.780 rdy 76.6 wr 1.498 mr 1.965 cp 3.350 st2 0.70 wan2 76 err% 0.000 handoffs=8 voter_changes=8 learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=1301
new-wrong-forecast-10203-predictive arr 2.161 cpu 0.435 slow 1.115 rdy 73.7 wr 1.369 mr 1.851 cp 3.404 st2 1.44 wan2 81 err% 0.000 handoffs=8 voter_changes=9 learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=1071
```
