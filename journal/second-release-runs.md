# Runs behind the second release's figures

The runs of `8edaaa7` ("new") and `0cdcc34` ("old") for the scenarios, storage, restore, idle cost, fan-out and storm of [docs/performance.md](../docs/performance.md), which has the commands.
They ran side by side on 20 virtual machines with 8 AMD EPYC cores. Seeds 9101 to 9103 were chosen in advance, and no run was repeated or left out, except a second new run each of 3 GB of streams and of strings, which were stopped before they had a result.

## Misses and surprises

- **`wrong-forecast` 9103 had 6.2% slow arrival reads,** against 4%. Lack of CPU explains only 0.01 points. The cost of cold arrivals has a [heavy tail](cold-arrivals.md), but this run was not traced to its shards.
- **`standard` 9102 had 0.75% slow arrival reads,** against 0.2%, of which 0.67 points were local delay or a late load generator. Two seeds missed the write ratio. No larger machine was tried.
- `irregular` 9102 missed its slow reads. Three quarters of them were local delay or a late load generator, and the host stole 5% of that machine's time, against 2% and 3% for the other seeds.
- **A restart with 50,000 replicas takes twice as long** as [recorded](first-release-results.md#idle-cost) for the first release: 13.7 s until serving instead of 6.9, and 19.8 s until all are led instead of 8.0. The old binary was not run beside it, and the cause is not known.
- After creating its shards, the idle cluster sent about 80 KB/s per node for 40 s (3 regions) and 120 s (12 regions). With 12 regions the heap was 7.7 KB per replica. Neither was investigated.
- At 300 MB with a cache of 2 GiB, the old code reads little from disk, since its scans hit the cache. There, after scattered changes to strings, the new code read more: 14% against 0.6%.

## Superseded figures

Seeds 301 to 303, one run each on the same kind of machine:

| | `0cdcc34` | `6f1e011` |
| --- | --- | --- |
| `irregular`: slow arrival reads | 2.05 / 4.21 / 3.06% | 0.37 / 0.44 / 0.38% |
| slow reads | 0.45 / 0.82 / 0.61% | 0.14 / 0.11 / 0.12% |
| multi-region write ratio | 1.51 / 1.55 / 1.54 | 1.61 / 1.61 / 1.61 |
| stored copies | 3.33 / 3.30 / 3.27 | 3.38 / 3.34 / 3.30 |
| staged on day 2 | 1.2 / 2.3 / 1.9% | 1.7 / 2.7 / 2.2% |
| new learners; most for a shard in a day | | 2,355 / 2,445 / 2,309; 4 / 9 / 4 |
| `standard`: slow arrival reads | 0.249 / 0.267 / 0.359% | 0.187 / 0.172 / 0.175% |
| of these, local delay or a late load generator | 0.067 / 0.123 / 0.226% | 0.118 / 0.108 / 0.112% |
| slow reads | 0.10 / 0.13 / 0.17% | 0.12 / 0.10 / 0.13% |
| ready share | 98.7 / 98.6 / 98.5% | 98.6 / 98.6 / 98.6% |
| write ratio | 1.118 / 1.135 / 1.129 | **1.152** / 1.149 / **1.154** |
| multi-region write ratio | 1.36 / 1.38 / 1.36 | 1.41 / 1.41 / 1.40 |
| stored copies | 3.24 / 3.24 / 3.22 | 3.27 / 3.24 / 3.24 |
| staged on day 2 | 1.0 / 0.8 / 0.7% | 0.7 / 0.8 / 0.9% |
| link MB on day 2 | 298 / 291 / 289 | 300 / 303 / 306 |
| `wrong-forecast`: slow arrival reads | 4.77 / 6.63 / 6.21% | 1.73 / 1.50 / 1.64% |
| most handoffs, swaps and new learners of a shard in a day | 8, 12 | 8, 10, 6 |

## Every run

Scenario fields: `arr`, slow arrival reads in percent, of which `cpu` points were local delay or a late load generator; `slow`, slow reads; `rdy`, ready share; `wr` and `mr`, the write ratios; `cp`, stored copies; `st2` and `wan2`, percent staged and link MB on day 2.
Blank lines separate machines.

```text
new-standard-9101-predictive arr 0.163 cpu 0.101 slow 0.114 rdy 98.6 wr 1.160 mr 1.413 cp 3.272 st2 0.84 wan2 313 err% 0.000 max_shard_handoffs=6 max_shard_voter_changes=7 max_shard_learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=701

new-standard-9102-predictive arr 0.751 cpu 0.667 slow 0.446 rdy 98.3 wr 1.191 mr 1.448 cp 3.259 st2 0.62 wan2 295 err% 0.000 max_shard_handoffs=6 max_shard_voter_changes=6 max_shard_learner_changes=3 error_count=0 violation_count=0 max_unavailable_ms=685

new-standard-9103-predictive arr 0.140 cpu 0.073 slow 0.092 rdy 98.6 wr 1.144 mr 1.428 cp 3.249 st2 0.71 wan2 303 err% 0.000 max_shard_handoffs=6 max_shard_voter_changes=6 max_shard_learner_changes=3 error_count=0 violation_count=0 max_unavailable_ms=687

new-standard-9101-static arr 58.843 cpu 0.028 slow 12.601 rdy 37.6 wr 1.377 mr 2.415 cp 3.001 st2 0.00 wan2 580 err% 0.000 max_shard_handoffs=0 max_shard_voter_changes=0 max_shard_learner_changes=0 error_count=0 violation_count=0 max_unavailable_ms=582

new-faults-9101-predictive arr 0.637 cpu 0.037 slow 2.514 rdy 96.9 wr 1.410 mr 1.749 cp 3.435 st2 15.25 wan2 236 err% 0.206 max_shard_handoffs=8 max_shard_voter_changes=7 max_shard_learner_changes=7 error_count=3216 violation_count=0 max_unavailable_ms=2698
new-wrong-forecast-9101-predictive arr 1.644 cpu 0.060 slow 0.158 rdy 74.8 wr 1.204 mr 1.716 cp 3.331 st2 0.74 wan2 79 err% 0.000 max_shard_handoffs=8 max_shard_voter_changes=8 max_shard_learner_changes=6 error_count=0 violation_count=0 max_unavailable_ms=662

new-faults-9102-predictive arr 2.857 cpu 0.224 slow 2.000 rdy 96.9 wr 1.363 mr 1.735 cp 3.278 st2 15.30 wan2 219 err% 0.313 max_shard_handoffs=8 max_shard_voter_changes=6 max_shard_learner_changes=5 error_count=4976 violation_count=0 max_unavailable_ms=2675
new-wrong-forecast-9102-predictive arr 1.598 cpu 0.046 slow 0.154 rdy 75.0 wr 1.210 mr 1.656 cp 3.323 st2 0.54 wan2 80 err% 0.000 max_shard_handoffs=8 max_shard_voter_changes=9 max_shard_learner_changes=6 error_count=0 violation_count=0 max_unavailable_ms=539

new-faults-9103-predictive arr 0.858 cpu 0.072 slow 1.657 rdy 97.8 wr 1.347 mr 1.701 cp 3.281 st2 13.95 wan2 211 err% 0.246 max_shard_handoffs=7 max_shard_voter_changes=6 max_shard_learner_changes=4 error_count=3934 violation_count=0 max_unavailable_ms=2756
new-wrong-forecast-9103-predictive arr 6.201 cpu 0.013 slow 0.349 rdy 75.5 wr 1.241 mr 1.784 cp 3.316 st2 2.87 wan2 94 err% 0.000 max_shard_handoffs=8 max_shard_voter_changes=9 max_shard_learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=645

new-irregular-9101-predictive arr 0.343 cpu 0.024 slow 0.131 rdy 94.9 wr 1.240 mr 1.564 cp 3.411 st2 1.23 wan2 199 err% 0.000 max_shard_handoffs=7 max_shard_voter_changes=7 max_shard_learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=701
storm BenchmarkStorm-8 1 93077336707 ns/op --- BENCH: BenchmarkStorm-8 9 Mbit/s: live traffic is 0.92 Mbit/s, and bulk uses 83% of the rest (84% in the first 5s) write p99 is 78.6ms with bulk (80.9ms in the first 5s) and 77.5ms without; p50 is 74.7ms and 74ms 4.5 Mbit/s: live traffic is 0.88 Mbit/s, and bulk uses 85% of the rest (85% in the first 5s) write p99 is 84.5ms with bulk (82.4ms in the first 5s) and 79.2ms without; p50 is 76.9ms and 74.5ms PASS

new-irregular-9102-predictive arr 0.590 cpu 0.251 slow 0.386 rdy 94.1 wr 1.253 mr 1.645 cp 3.336 st2 2.12 wan2 197 err% 0.000 max_shard_handoffs=7 max_shard_voter_changes=8 max_shard_learner_changes=6 error_count=0 violation_count=0 max_unavailable_ms=638
storm BenchmarkStorm-8 1 93988741937 ns/op --- BENCH: BenchmarkStorm-8 9 Mbit/s: live traffic is 0.93 Mbit/s, and bulk uses 83% of the rest (84% in the first 5s) write p99 is 84.2ms with bulk (86.5ms in the first 5s) and 78.7ms without; p50 is 76ms and 74.3ms 4.5 Mbit/s: live traffic is 0.90 Mbit/s, and bulk uses 87% of the rest (87% in the first 5s) write p99 is 83.9ms with bulk (84.4ms in the first 5s) and 88.2ms without; p50 is 76.9ms and 76.7ms PASS

new-irregular-9103-predictive arr 0.450 cpu 0.024 slow 0.123 rdy 94.3 wr 1.243 mr 1.651 cp 3.330 st2 1.91 wan2 193 err% 0.000 max_shard_handoffs=8 max_shard_voter_changes=9 max_shard_learner_changes=7 error_count=0 violation_count=0 max_unavailable_ms=670
storm 9 Mbit/s: live traffic is 0.92 Mbit/s, and bulk uses 84% of the rest (84% in the first 5s) write p99 is 89.5ms with bulk (84.8ms in the first 5s) and 77.7ms without; p50 is 78.6ms and 74.5ms 4.5 Mbit/s: live traffic is 0.97 Mbit/s, and bulk uses 87% of the rest (87% in the first 5s) write p99 is 88.9ms with bulk (88.4ms in the first 5s) and 80.1ms without; p50 is 79.5ms and 75.2ms FAIL

new-small-irregular-9101-predictive arr 0.483 cpu 0.081 slow 0.225 rdy 94.9 wr 1.282 mr 1.602 cp 3.471 st2 1.16 wan2 99 err% 0.000 max_shard_handoffs=6 max_shard_voter_changes=7 max_shard_learner_changes=5 error_count=0 violation_count=0 max_unavailable_ms=601
old-small-irregular-9101-predictive arr 2.162 cpu 0.035 slow 0.592 rdy 94.4 wr 1.271 mr 1.585 cp 3.314 st2 1.35 wan2 83 err% 0.000 max_shard_handoffs=7 max_shard_voter_changes=10 error_count=0 violation_count=0 max_unavailable_ms=600

new-small-irregular-9102-predictive arr 0.668 cpu 0.061 slow 0.165 rdy 94.9 wr 1.273 mr 1.700 cp 3.369 st2 1.81 wan2 99 err% 0.000 max_shard_handoffs=6 max_shard_voter_changes=7 max_shard_learner_changes=6 error_count=0 violation_count=0 max_unavailable_ms=535
old-small-irregular-9102-predictive arr 3.874 cpu 0.049 slow 0.932 rdy 94.7 wr 1.217 mr 1.584 cp 3.287 st2 2.07 wan2 95 err% 0.000 max_shard_handoffs=6 max_shard_voter_changes=9 error_count=0 violation_count=0 max_unavailable_ms=580

new-small-irregular-9103-predictive arr 0.472 cpu 0.096 slow 0.218 rdy 95.0 wr 1.249 mr 1.641 cp 3.361 st2 1.57 wan2 94 err% 0.000 max_shard_handoffs=8 max_shard_voter_changes=9 max_shard_learner_changes=4 error_count=0 violation_count=0 max_unavailable_ms=600
old-small-irregular-9103-predictive arr 2.012 cpu 0.018 slow 0.369 rdy 94.7 wr 1.189 mr 1.539 cp 3.296 st2 1.11 wan2 80 err% 0.000 max_shard_handoffs=6 max_shard_voter_changes=10 error_count=0 violation_count=0 max_unavailable_ms=550

streams3g-new BenchmarkStorage/streams-8 1 0.01187 appended-read/byte 2.221 cold-p99-ms 20.72 copy-CPU-s/GB 263.6 copy-MB/s 1.099 copy-written/byte 35.12 load-MB/s 5.483 load-written/byte 0.0003058 scattered-read/byte 0.1782 unchanged-read-MB PASS
streams3g-old BenchmarkStorage/streams-8 1 0.7843 appended-read/byte 1.962 cold-p99-ms 44.75 copy-CPU-s/GB 112.3 copy-MB/s 3.958 copy-written/byte 26.46 load-MB/s 13.05 load-written/byte 0.5858 scattered-read/byte 2609 unchanged-read-MB PASS

strings3g-new BenchmarkStorage/strings-8 1 0.02847 appended-read/byte 1.894 cold-p99-ms 16.71 copy-CPU-s/GB 286.9 copy-MB/s 1.180 copy-written/byte 16.41 load-MB/s 5.519 load-written/byte 0.01575 scattered-read/byte 0.4176 unchanged-read-MB PASS
strings3g-old BenchmarkStorage/strings-8 1 0.8368 appended-read/byte 2.484 cold-p99-ms 37.92 copy-CPU-s/GB 111.3 copy-MB/s 4.317 copy-written/byte 15.49 load-MB/s 14.11 load-written/byte 0.8449 scattered-read/byte 2762 unchanged-read-MB PASS

one3g-new BenchmarkStorage/streams-8 1 0.01090 appended-read/byte 3.136 cold-p99-ms 17.82 copy-CPU-s/GB 143.0 copy-MB/s 1.106 copy-written/byte 14.65 load-MB/s 3.727 load-written/byte 0.0002736 scattered-read/byte 0.01764 unchanged-read-MB PASS
one3g-old BenchmarkStorage/streams-8 1 2.159 appended-read/byte 2.032 cold-p99-ms 48.20 copy-CPU-s/GB 76.31 copy-MB/s 4.528 copy-written/byte 17.02 load-MB/s 12.56 load-written/byte 1.587 scattered-read/byte 2914 unchanged-read-MB PASS

streams300m-new BenchmarkStorage/streams-8 1 0.01457 appended-read/byte 2.360 cold-p99-ms 11.27 copy-CPU-s/GB 371.7 copy-MB/s 1.090 copy-written/byte 23.78 load-MB/s 3.077 load-written/byte 0.0008343 scattered-read/byte 0.1782 unchanged-read-MB PASS
streams300m-old BenchmarkStorage/streams-8 1 0.01083 appended-read/byte 3.749 cold-p99-ms 55.20 copy-CPU-s/GB 59.73 copy-MB/s 2.636 copy-written/byte 30.96 load-MB/s 8.890 load-written/byte 0.1733 scattered-read/byte 0.1433 unchanged-read-MB PASS
strings300m-new BenchmarkStorage/strings-8 1 0.01509 appended-read/byte 1.650 cold-p99-ms 17.37 copy-CPU-s/GB 280.8 copy-MB/s 1.135 copy-written/byte 26.28 load-MB/s 3.093 load-written/byte 0.1360 scattered-read/byte 0.1713 unchanged-read-MB PASS
strings300m-old BenchmarkStorage/strings-8 1 0.01106 appended-read/byte 1.662 cold-p99-ms 45.70 copy-CPU-s/GB 64.66 copy-MB/s 2.682 copy-written/byte 19.93 load-MB/s 8.868 load-written/byte 0.006129 scattered-read/byte 0.1422 unchanged-read-MB PASS

uncached300m-new BenchmarkUncachedWrites-8 1 0 failed-writes 64.57 other-shard-idle-p50-ms 69.06 other-shard-p50-ms 14191 writes/s PASS
uncached300m-old BenchmarkUncachedWrites-8 1 0 failed-writes 63.93 other-shard-idle-p50-ms 583.5 other-shard-p50-ms 5009 writes/s PASS
uncached300m-new BenchmarkUncachedWrites-8 1 0 failed-writes 64.85 other-shard-idle-p50-ms 69.40 other-shard-p50-ms 12247 writes/s PASS
uncached300m-old BenchmarkUncachedWrites-8 1 0 failed-writes 64.09 other-shard-idle-p50-ms 524.4 other-shard-p50-ms 5360 writes/s PASS
uncached300m-new BenchmarkUncachedWrites-8 1 0 failed-writes 63.67 other-shard-idle-p50-ms 68.90 other-shard-p50-ms 15250 writes/s PASS
uncached300m-old BenchmarkUncachedWrites-8 1 0 failed-writes 66.41 other-shard-idle-p50-ms 1053 other-shard-p50-ms 2399 writes/s PASS
uncached30m-new BenchmarkUncachedWrites-8 1 0 failed-writes 64.76 other-shard-idle-p50-ms 76.47 other-shard-p50-ms 32316 writes/s PASS
uncached30m-old BenchmarkUncachedWrites-8 1 0 failed-writes 63.69 other-shard-idle-p50-ms 113.1 other-shard-p50-ms 19958 writes/s PASS
uncached3g-new BenchmarkUncachedWrites-8 1 0 failed-writes 63.80 other-shard-idle-p50-ms 75.57 other-shard-p50-ms 10561 writes/s PASS
uncached3g-old BenchmarkUncachedWrites-8 1 0 failed-writes 64.11 other-shard-idle-p50-ms 784.0 other-shard-p50-ms 3515 writes/s PASS

restore-12x300000-new seconds=43.4 megabytes_per_second=82.9 shards_per_second=0.3 led_from_home=12/12
restore-1x300000-new seconds=5.3 megabytes_per_second=56.4 shards_per_second=0.2 led_from_home=1/1
restore-1x300000-old seconds=9.4 megabytes_per_second=32.1 shards_per_second=0.1 led_from_home=1/1
restore-10000x10-new seconds=8.0 megabytes_per_second=12.5 shards_per_second=1249.1 led_from_home=10000/10000
restore-1000x10-old seconds=56.4 megabytes_per_second=0.2 shards_per_second=17.7 led_from_home=167/1000
restore-1x300000-new seconds=6.4 megabytes_per_second=47.2 shards_per_second=0.2 led_from_home=1/1
restore-1x300000-old seconds=9.6 megabytes_per_second=31.1 shards_per_second=0.1 led_from_home=1/1
restore-10000x10-new seconds=8.3 megabytes_per_second=12.1 shards_per_second=1208.5 led_from_home=10000/10000
restore-1000x10-old seconds=56.4 megabytes_per_second=0.2 shards_per_second=17.7 led_from_home=167/1000
restore-1x300000-new seconds=6.9 megabytes_per_second=43.4 shards_per_second=0.1 led_from_home=1/1
restore-1x300000-old seconds=9.2 megabytes_per_second=32.6 shards_per_second=0.1 led_from_home=1/1
restore-10000x10-new seconds=7.6 megabytes_per_second=13.2 shards_per_second=1324.5 led_from_home=10000/10000
restore-1000x10-old seconds=56.3 megabytes_per_second=0.2 shards_per_second=17.8 led_from_home=167/1000
restore-1x3000000-new seconds=48.3 megabytes_per_second=62.1 shards_per_second=0.0 led_from_home=1/1
restore-12x300000-old Checking: 2.1 GB seconds=88.8 megabytes_per_second=40.5 shards_per_second=0.1 led_from_home=2/12

fanout-new BenchmarkDelivery/channels=1-8 1 12813722709 ns/op 6.239 arrival-p50-ms 16.89 arrival-p99-ms 7.071 excess-p50-ms 17.28 excess-p99-ms BenchmarkDelivery/channels=10-8 1 12841254502 ns/op 2.079 arrival-p50-ms 8.639 arrival-p99-ms 2.319 excess-p50-ms 8.895 excess-p99-ms BenchmarkDelivery/channels=100-8 1 11943220581 ns/op 1.095 arrival-p50-ms 2.687 arrival-p99-ms 1.271 excess-p50-ms 3.071 excess-p99-ms BenchmarkDelivery/channels=1000-8 1 11540892735 ns/op 0.5950 arrival-p50-ms 2.191 arrival-p99-ms 0.7070 excess-p50-ms 2.511 excess-p99-ms BenchmarkTails-8 1 91219225150 ns/op 0.08750 empty-cores 11.91 empty-link-kB/s 96.77 entry-p50-ms 106.0 entry-p99-ms 0 failures 0.3150 get-p50-ms 1.599 get-p99-ms 0.2838 idle-cores 39.68 idle-link-kB/s 0 missing-entries 585.7 outage-entry-p50-ms 2228 outage-entry-p99-ms 0 outage-failures 0.3190 outage-get-p50-ms 2.223 outage-get-p99-ms 0 outage-missing-entries PASS
fanout-new BenchmarkDelivery/channels=1-8 1 11467150904 ns/op 4.703 arrival-p50-ms 12.16 arrival-p99-ms 5.535 excess-p50-ms 12.80 excess-p99-ms BenchmarkDelivery/channels=10-8 1 11207059661 ns/op 1.503 arrival-p50-ms 3.839 arrival-p99-ms 1.663 excess-p50-ms 4.159 excess-p99-ms BenchmarkDelivery/channels=100-8 1 11416747766 ns/op 1.087 arrival-p50-ms 2.335 arrival-p99-ms 1.263 excess-p50-ms 2.703 excess-p99-ms BenchmarkDelivery/channels=1000-8 1 11660675683 ns/op 0.5310 arrival-p50-ms 1.463 arrival-p99-ms 0.6230 excess-p50-ms 1.687 excess-p99-ms BenchmarkTails-8 1 91422929899 ns/op 0.08750 empty-cores 12.44 empty-link-kB/s 98.30 entry-p50-ms 106.0 entry-p99-ms 0 failures 0.3490 get-p50-ms 1.151 get-p99-ms 0.2715 idle-cores 40.10 idle-link-kB/s 0 missing-entries 493.6 outage-entry-p50-ms 2638 outage-entry-p99-ms 0 outage-failures 0.2870 outage-get-p50-ms 1.003 outage-get-p99-ms 0 outage-missing-entries PASS
fanout-new BenchmarkDelivery/channels=1-8 1 11535338848 ns/op 4.319 arrival-p50-ms 9.279 arrival-p99-ms 4.895 excess-p50-ms 9.407 excess-p99-ms BenchmarkDelivery/channels=10-8 1 12049826937 ns/op 1.975 arrival-p50-ms 3.871 arrival-p99-ms 2.191 excess-p50-ms 4.063 excess-p99-ms BenchmarkDelivery/channels=100-8 1 11196778835 ns/op 1.063 arrival-p50-ms 2.255 arrival-p99-ms 1.239 excess-p50-ms 2.607 excess-p99-ms BenchmarkDelivery/channels=1000-8 1 11498071122 ns/op 0.5350 arrival-p50-ms 1.551 arrival-p99-ms 0.6390 excess-p50-ms 1.775 excess-p99-ms BenchmarkTails-8 1 91687254138 ns/op 0.09000 empty-cores 11.64 empty-link-kB/s 97.28 entry-p50-ms 104.4 entry-p99-ms 0 failures 0.3670 get-p50-ms 1.327 get-p99-ms 0.3065 idle-cores 39.32 idle-link-kB/s 0 missing-entries 598.0 outage-entry-p50-ms 2277 outage-entry-p99-ms 0 outage-failures 0.3310 outage-get-p50-ms 1.423 outage-get-p99-ms 0 outage-missing-entries PASS
idle50k-new BenchmarkIdleCluster-8 1 224213629827 ns/op 49569 allocated-B/s 0 allocator-messages/s 66702 catalog-ops-in-creation 0.7093 catalog-ops/s 0.5467 cpu-s/collection 4301 creations/s 0 expired-promises 6238 heap-B/replica 652.4 heartbeat-B/s 1.149 idle-%core 52913 max-allocated-B/s 0 max-allocator-messages/s 66704 max-catalog-ops-in-creation 0.9839 max-catalog-ops/s 0.5800 max-cpu-s/collection 0 max-expired-promises 6258 max-heap-B/replica 667.0 max-heartbeat-B/s 1.192 max-idle-%core 50.00 max-open-files 2.000 max-peers 2.000 max-peers-after-creation 50000 max-replicas 12.70 max-replication-B/s 888.6 max-resident-MB 49.67 open-files 2.000 peers 2.000 peers-after-creation 50000 replicas 12.56 replication-B/s 885.6 resident-MB 19.84 s-until-all-led 40.05 s-until-idle 2.211 s-until-ready 13.68 s-until-serving PASS
idle12-new BenchmarkIdleCluster-8 1 304262003479 ns/op 86245 allocated-B/s 0 allocator-messages/s 108572 catalog-ops-in-creation 0.1747 catalog-ops/s 0.2892 cpu-s/collection 3387 creations/s 0 expired-promises 7683 heap-B/replica 3583 heartbeat-B/s 1.647 idle-%core 121200 max-allocated-B/s 0 max-allocator-messages/s 108622 max-catalog-ops-in-creation 0.9919 max-catalog-ops/s 0.5200 max-cpu-s/collection 0 max-expired-promises 9053 max-heap-B/replica 3698 max-heartbeat-B/s 1.808 max-idle-%core 101.0 max-open-files 11.00 max-peers 11.00 max-peers-after-creation 58333 max-replicas 61.37 max-replication-B/s 918.7 max-resident-MB 86.50 open-files 11.00 peers 11.00 peers-after-creation 25000 replicas 58.75 replication-B/s 762.3 resident-MB 120.3 s-until-idle 3.759 s-until-ready PASS
```
