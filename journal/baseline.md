# Baseline

The tag `baseline` is commit `d74848786da00536a0b31a18910d3f37d5f0af71`. It is the first commit on which the whole main
job was run and passed. Later versions are measured against it.

## The `small` scenario, seed 101

`sunkv bench small --policy P`, one run each, on a virtual machine with 8 AMD EPYC cores that ran the six nodes, the
network emulator and the load.

| Metric | `predictive` | `reactive` | `static` | `static-readers` |
| --- | --- | --- | --- | --- |
| `slow_arrival_read_share` | 0.48% | 34.1% | 57.6% | 1.00% |
| `slow_read_share` | 0.10% | 4.70% | 11.9% | 0.15% |
| `ready_share` | 98.8% | 18.1% | 37.9% | 98.8% |
| `write_ratio` | 1.17 | 1.29 | 1.39 | 1.77 |
| `multi_region_write_ratio` | 1.47 | 2.01 | 2.50 | 4.27 |
| `stored_copies` | 3.25 | 3.09 | 3.00 | 3.22 |
| `staged_bytes`, day 2 | 28.4 MB | 16.0 MB | 0 | 3.0 MB |
| `wan_bytes`, day 2 | 92.6 MB | 103.3 MB | 126.4 MB | 62.9 MB |
| `error_count` | 0 | 690 | 0 | 0 |
| `violation_count` | 0 | 0 | 0 | 0 |

The errors of `reactive` are forwarded reads that exceeded a link. A day of `small` lasts 120 s, so a handoff of one
second takes 12 minutes of it, which penalizes reaction. An earlier commit, `08d3c1d`, gave 0.40%, 34.0%, 57.6% and 0.95%
on the same seed, but the other checks were not run on it.

## Other checks

| Check | Command | Result |
| --- | --- | --- |
| Unmodified clients write in tokyo and read in frankfurt | `go test ./test/clients -run ClientsAcross` | passes, standalone and cluster |
| Data survives SIGKILL of all nodes | `go test ./internal/node -run DataSurvives` | passes |
| 20 pinned round trips under load | `go test ./internal/placement -run PinnedHandoffsOnProcesses -latency-share 1` | no error or violation; 18,176 reads of an unwritten key, all local |
| A region is killed under load, among ten faults | `sunkv bench faults`, seeds 1 and 2 | 0 violations; `max_unavailable_ms` 2,762 and 2,789 |
| The checker fails on a stale read, a lost write and a duplicate | `go test ./internal/history ./internal/bench` | passes |
| `wrong-forecast`, seed 1 | `sunkv bench wrong-forecast` | 1.72% slow reads (`reactive`: 4.45%); at most 8 handoffs and 12 voter changes |

## Later versions against it

`standard`, seed 1 (used for tuning), `predictive`, one run each on the same 8-core virtual machine:

| | Slow arrival reads | Slow reads | `write_ratio` | Multi-region | Staged on day 2 | `wan_bytes`, day 2 |
| --- | --- | --- | --- | --- | --- | --- |
| `baseline` | 0.50% | 0.39% | 1.164 | 1.42 | 1.84% | 384 MB |
| `0650afe` | 0.46% | 0.27% | 1.151 | 1.39 | 0.80% | 289 MB |

The first three columns are within the variation between runs: on other machines of that size, fresh seeds gave 0.55% to 1.43%. Three quarters
of the baseline's slow arrival reads waited for a processor. I suspected garbage collection in the load generator, but a trace showed cycles
of about 10 ms, 30 s apart. With 32 cores, seed 201 fell from 1.34% to 0.24%, and its remote reads stayed the same. CPU time per operation is
compared in [first-release-results.md](first-release-results.md).

Seed 204 at `c181997`, on 18 cores, gave 0.26%, 0.04%, 1.131, 1.35, 0.84% and 291 MB in the same columns. `baseline` was not run on that machine or seed, so only
the last two, which hardly depend on either, compare: less than half the bytes staged, and a quarter less on the links.
