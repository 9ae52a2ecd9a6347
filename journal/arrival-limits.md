# What limits the slow arrival reads of small shards

## Problem

`small-irregular` should have at most 0.35% of slow arrival reads. The [push](pushed-records.md) had been measured only in virtual time, and so had its cost on the links.

## Real processes

Six clusters ran side by side, on 5 cores each of an otherwise idle machine with 32, and on one disk. Cells have the seeds 9700000001 to 9700000003. No run had an error or a violation.
The host withheld 0.2% of the processor time from the first two columns, and 3.2% from the others.

| | `3fe0432` | `6b8a672e`, with the push | `ec10a78a`, which also defers handoffs | The same with other weights |
| --- | --- | --- | --- | --- |
| Slow arrival reads, % | 0.67, 0.68, 0.63 | 0.60, 0.69, 0.58 | 0.56, 0.72, 0.59 | 0.54, 0.61, 0.55 |
| Remote, without earlier demand | 0.50, 0.34, 0.30 | 0.41, 0.27, 0.29 | 0.37, 0.26, 0.28 | 0.36, 0.26, 0.26 |
| Remote otherwise | 0.04, 0.10, 0.07 | 0.05, 0.10, 0.08 | 0.05, 0.11, 0.08 | 0.03, 0.09, 0.08 |
| Waits for a write | 0.11, 0.22, 0.23 | 0.13, 0.29, 0.19 | 0.13, 0.29, 0.20 | 0.13, 0.23, 0.19 |
| Local delay and generator lag | 0.02, 0.02, 0.03 | 0.01, 0.03, 0.02 | 0.02, 0.07, 0.03 | 0.03, 0.03, 0.03 |
| Multi-region write ratio (1.8) | 1.57, 1.63, 1.66 | 1.54, 1.58, 1.56 | 1.55, 1.61, 1.57 | 1.66, 1.68, 1.66 |
| Write ratio | 1.22, 1.23, 1.24 | 1.21, 1.22, 1.21 | 1.22, 1.24, 1.23 | 1.26, 1.26, 1.26 |
| Stored copies (3.5) | 3.36, 3.46, 3.36 | 3.37, 3.47, 3.37 | 3.37, 3.47, 3.37 | 3.37, 3.46, 3.36 |
| Link bytes, MB (10% more) | 464, 545, 469 | 484, 560, 483 | 477, 560, 482 | 480, 559, 482 |

Caches and the push removed a sixth of the remote reads without earlier demand, where virtual time had suggested half. That test's leader had sampled a read per kilobyte, and had one arriving region.
In a real run, hot keys of quiet shards still missed after the push, probably because their leaders had sampled few reads. The estimator gives 0.41%, 0.56% and 0.52% for `6b8a672e`, so it is optimistic too.

## Launches

In a run with `--diagnostics`, two shards had nearly half of the remote arrival reads. Both were read from all six regions at once. That demand caused a handoff within a second,
which closed the new caches and withdrew the copies: a copy of 2.3 MB was still incomplete after 5 s, where three links need about 2 s.

An uncommitted test in virtual time sent 30 requests a second from each region, starting within 625 ms, on links of 6 Mbit/s and with a day of 180 s. Cells sum the slow reads of 8 s over the six homes.
Each row includes those above it.

| | 100 KB | 300 KB | 1 MB | 2.5 MB |
| --- | --- | --- | --- | --- |
| Before | 311 | 455 | 678 | 1,113 |
| **A handoff waits while a cache is under 5 s old** | 311 | 383 | 611 | 694 |
| Not kept: no entry that lists only the leader as a reader | 311 | 383 | 600 | 685 |
| Not kept: copies are requested while a reconfiguration commits | 307 | 373 | 602 | 688 |

A single arriving region was unaffected by all three. On real processes the first gained 0.04 points on the seed that I had traced, and at most 0.01 on the others.

I briefly suspected the planner of revoking all leases after 6 s of steady reads. My test had read through `TryRead`, which counts no demand. With that flaw, a pause of the prefill of 10 s instead of 3 changed nothing.

## Weights

Estimates at `6b8a672e`, as means of four seeds. B is `ArrivalWeight` 30, `ConflictShare` 0.06 and `HandoffCost` 2.

| | Slow arrival reads | Of them, waits | Multi-region write ratio | Copies |
| --- | --- | --- | --- | --- |
| **Default** | 0.478% | 0.191% | 1.482 | 3.381 |
| `ConflictShare` 0.15 and `HandoffCost` 2 | 0.496% | 0.213% | 1.503 | 3.381 |
| B | 0.416% | 0.147% | 1.587 | 3.452 |
| B with `ArrivalWeight` 60 | 0.415% | 0.143% | 1.669 | 3.499 |
| B with `LeaseCostPerHour` 0.02 | 0.428% | 0.163% | 1.599 | 3.452 |
| B with `WriteCostPerMs` 0.02 | 0.416% | 0.147% | 1.648 | 3.448 |
| B with `LeaseLeadSeconds` 5 | 0.415% | 0.153% | 1.674 | 3.451 |
| B with `NewTeamProbability` 0.007 | 0.426% | 0.155% | 1.587 | 3.378 |
| That with `LeaseHysteresis` 3 and `SilenceWeight` 0.4 | 0.447% | 0.177% | 1.611 | 3.378 |

B adds 0.07 copies through reserve learners, which would exceed 3.5 on the second seed, so the real runs above used it with `NewTeamProbability` 0.007. Apart from local delay, they gained 0.05 points and cost 0.09 of the
multi-region write ratio, and two of three had more slow reads overall. I kept the defaults, because the target stays out of reach and all writes would be 2% slower.

## What limits the miss

| Cause | Points, on average | Limit |
| --- | --- | --- |
| Remote, without earlier demand | 0.30 | An arrival's hour lasts 7.5 s here. A copy of 1 MB takes about 1.5 s of it, and the cache misses about half of the reads meanwhile. No read of the first round trip can be local. |
| Waits for a write | 0.20 | They are the lower bound of linearizable reads without synchronized clocks. Only [bounded clocks](visibility-times.md) or fewer leases remove them. |
| Remote otherwise | 0.08 | A replica gets its lease one round trip after demand that its forecast lacked. Permanent leases would slow the writes. |
| Local delay | 0.04 | The machine |

The last three rows alone take 0.32 of the 0.35. The target therefore needs bounded clocks and also a fifth fewer remote reads, or nearly no remote read in a region without a copy.

## Ten times the shard size

Single runs on a memory file system, with `--cache-mib 2048`, and without an error or a violation.

- `surprise` with three shards of 3 GB and one of 10 GB, at `ec10a78a`: 4.2% of the visitors' reads were slow. 1.5% were remote in the first minute, and 0.23% afterwards. The links carried 168 MB.
- `machine-failure` with shards of 3 GB, at `ebd0a819`, and with 150 s instead of 25 between the preload and the load: 8.0% of frankfurt's reads were remote in the first 10 s, 0.09% until the node returned, and 1.0% afterwards.
  The links carried 1,218 MB, against the [5,755 MB](cache-policy.md#real-processes) of an earlier run and the 1,250 MB of `bd3778b`, both with 25 s and another seed.
  That fits the guess that the excess was a one-time move of third voters, which outlasted the warm-up. I did not trace those copies.
- A first attempt at the latter, on a disk, ended in its preload: a node refused writes for over the 10 s for which the benchmark retried them. It now retries for 2 minutes.
