# The planner

## Problem

A shard's leader must choose a leader, readers, voters and copies. A read lease makes one region's reads local and slows
every write of the shard. A copy takes hours of a link. Demand is sparse: the median team of `standard` sends a few reads
an hour, so silence says little. Targets on `standard`: at most 0.5% slow arrival reads, a multi-region write ratio of at
most 1.6, at most 3.35 stored copies, and at most 2% of the data staged on day 2.

## Options

| option | outcome |
| --- | --- |
| A lease wherever the forecast's presence exceeds a threshold | Not built. It ignores what a lease costs, which is nothing for virginia beside frankfurt and 180 ms a write for frankfurt beside tokyo. |
| Dynamic programming over whole configurations | Not built. Six regions have 240 states, so 57,600 transitions in each of 108 steps. |
| Dynamic programming over the leader, the best readers per step, and voters as a cache of the regions needed soonest | Chosen. 38 µs for a shard with three teams (`BenchmarkComputePlan`, first version). Reconciling and tracking demand were about 1% each of a node's CPU profile in `standard`. |

The search found a placement that I had not thought of: while tokyo and frankfurt overlap, virginia can lead with no
users of its own. Writes then take 300 and 240 ms, against 500 and 250 ms with the leader in frankfurt.

## Estimator

`sunkv estimate` runs the real forecaster, tracker and planner with modelled step durations: 4 s for `small` and 23 s for
`standard` on four cores. It agrees with the scenario author's calculations for `standard` (static 58.1% and 2.33 against 59%
and 2.34; static-readers 4.08 against 4.13). Every figure in this section is an estimate. Only seeds 1 to 3 were used.

| scenario, policy | slow arrival | slow | ready | write ratio | multi-region | copies | staged, day 2 | most handoffs, swaps |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| standard 1 | 0.178% | 0.013% | 98.75% | 1.058 | 1.286 | 3.245 | 0.74% | 6, 8 |
| standard 2 | 0.236% | 0.016% | 98.74% | 1.062 | 1.328 | 3.240 | 0.65% | 6, 8 |
| standard 3 | 0.174% | 0.015% | 98.63% | 1.070 | 1.330 | 3.226 | 0.67% | 6, 8 |
| standard 1, reactive | 12.07% | 0.979% | 16.26% | 1.100 | 1.498 | 3.155 | 1.85% | 7, 6 |
| standard 1, static | 58.06% | 11.11% | 39.16% | 1.267 | 2.331 | 3.000 | 0 | 0, 0 |
| standard 1, static-readers | 0.132% | 0.008% | 98.71% | 1.618 | 4.084 | 3.209 | 0.29% | 0, 3 |
| wrong-forecast 1 | 11.18% | 1.511% | 66.52% | 1.180 | 1.738 | 3.343 | 1.96% | 8, 12 |
| wrong-forecast 1, reactive | 22.04% | 2.055% | 9.69% | 1.195 | 1.799 | 3.196 | 2.06% | 8, 10 |
| hard 1 | 0.232% | 0.086% | 98.56% | 1.323 | 1.435 | 3.659 | 3.23% | 5, 10 |
| hard 1, reactive | 10.62% | 2.268% | 12.97% | 1.413 | 1.557 | 3.356 | 9.75% | 7, 6 |

These rows of `reactive` predate [its own weights](reactive.md). A compressed day penalizes it: one second is three minutes.

### What each part gains alone, on standard 1

[ablations.md](ablations.md) has real runs.

| without | slow arrival | slow | ready | multi-region write ratio | staged, day 2 |
| --- | --- | --- | --- | --- | --- |
| nothing | 0.178% | 0.013% | 98.75% | 1.286 | 0.74% |
| the forecast (`--policy reactive`) | 12.07% | 0.979% | 16.26% | 1.498 | 1.85% |
| read leases (`LeaseCostPerHour` 1e12) | 0.682% | 1.789% | 95.85% | 1.144 | 0.77% |
| retained copies (`--discard-copies`) | 0.176% | 0.013% | 98.74% | 1.292 | 32.9% |
| the weight on arrivals (`ArrivalWeight` 0) | 0.264% | 0.018% | 96.89% | 1.247 | 0.71% |
| the evidence of silence (`SilenceWeight` 0) | 0.176% | 0.013% | 98.75% | 1.386 | 0.73% |
| copies for spikes (`MinSpikeRequests` 1e12) | 0.444% | 0.062% | 98.75% | 1.290 | 0.72% |

The estimator has no link queues, so it understates what 32.9% of staging would do to reads. Setting both lead times to 0
changed nothing on `standard` (0.301% against 0.305% in an earlier version): the forecast's own tails grant leases early enough.

### Weights, on standard 2, in an earlier version

| `WriteCostPerMs` | slow arrival | slow | multi-region write ratio | swaps |
| --- | --- | --- | --- | --- |
| 0.01 | 0.194% | 0.009% | 1.365 | 6,311 |
| 0.02 (chosen then; see [write-ratio.md](write-ratio.md)) | 0.204% | 0.014% | 1.324 | 7,778 |
| 0.04 | 0.223% | 0.032% | 1.294 | 9,157 |
| 0.02, with handoffs and swaps at cost 3 | 0.197% | 0.014% | 1.340 | 6,520 |

Copying for every traveller would give 0.199% instead of 0.266% on standard 2, and stage 0.84% instead of 0.64%. It stays off,
because a real shard has 300 MB and a visit lasts 30 minutes.

## Mistakes

- **Every traveller caused a copy.** After one request the forecaster reports presence 1 for the next minutes, and the planner
  took any high presence for a habit. Habit is now judged only beyond the live session.
- **Then spikes were missed** (0.305% on standard 1): the same forecast expects an unexpected session to end within 15 minutes, so
  400 reads an hour did not repay 2 MB. A spike is now valued by its live rate alone, which gave 0.178%.
- **The swap limit stranded a shard.** Demand that changed region every 20 minutes used all 12 swaps, and left the home region
  without a voter: 33,000 slow reads in one shard, and 3.3% overall on wrong-forecast. Reserving the last three swaps gave 2.5%.
- **Distant needs traded places.** Two regions needed at 01:00 and 06:00 were swapped three times in ten minutes as their forecasts
  moved. A need now displaces a needed voter only within 3 hours, which cut the daily maximum from 10 swaps to 8.
- **A suspect quorum partner was substituted.** An 8 s pause of virginia staged 58 MB in a `faults` run. A unit test reproduces one
  cause: frankfurt's shards chose mumbai as their second voter. The `faults` run was not repeated afterwards.

## Real runs

One run each, on a 32-core machine at a load average of 45 to 138 from other work, with the benchmark at `nice -n -5`. Generator lag had a
p99 of 3.7 to 8.5 ms, so most slow reads of `predictive` waited for a CPU. "Placement" counts only the reads that were remote or waited for a write to
their key. No run had a violation. The runs of small 1 and standard 1 predate the final weights.

| run | slow arrival | of it, placement | slow | ready | write ratio | multi-region | copies | staged, day 2 | most handoffs, swaps | errors |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| small 1 | 1.22% | 0.43% | 0.79% | 97.8% | 1.261 | 1.612 | 3.217 | 0.80% | 28, 8 | 0 |
| standard 1 | 5.22% | 0.17% | 3.74% | 93.3% | 1.303 | 1.564 | 3.241 | 1.77% | 6, 10 | 0 |
| standard 1, day 1 only | 0.69% | | 0.43% | 98.6% | 1.217 | 1.471 | 3.238 | | 6, 8 | 0 |
| standard 2 | 8.25% | | 8.81% | 91.9% | 2.183 | 2.314 | 5.298 | 0.71% | 7, 9 | 205,503 |
| standard 2, day 2 only | 6.27% | 0.39% | 3.38% | 93.1% | 1.268 | 1.564 | 3.243 | 0.71% | 6, 7 | 0 |
| wrong-forecast 1 | 16.3% | 11.9% | 6.15% | 62.5% | 1.445 | 2.081 | 3.299 | 2.8% | 8, 12 | 0 |
| wrong-forecast 1, reactive | 23.9% | 23.6% | 3.22% | 9.9% | 1.327 | 1.967 | 3.169 | 2.4% | 8, 10 | 0 |

- **None of these runs met the targets for slow reads or the write ratio.** They need a run on an idle machine. Writes of single-region
  shards took 8 to 21 ms more than their floor here, and a write ratio of 1.15 leaves about 6 ms.
- On wrong-forecast, `predictive` had the busier machine, and its share of slow reads was 1.9 times that of `reactive`. The
  part due to placement was 1.63% against 2.99%.
- On day 1 of standard 2, the whole cluster failed nearly every request for 25 s when the load average reached 138, with no injected fault.
  That run predates the priority of heartbeat timers. Its 5.298 copies are probably an artifact: the metric divides by the bytes in leaders.
- Standard 1 staged 1.77% on day 2, against an estimate of 0.97% for that version. In standard 2, singapore's nodes held retained copies of up to 0.31 of their
  replica bytes, and the limit had been 0.25, so copies were probably evicted and staged whole again. With a limit of 0.5, now the default,
  standard 2 staged 0.71% against an estimate of 0.65%.
- The 28 handoffs are explained in [demand-reports.md](demand-reports.md).

[first-release-results.md](first-release-results.md) has the later runs on unseen seeds, under all four policies and with fewer retained copies.
