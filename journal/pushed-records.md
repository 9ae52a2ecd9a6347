# Pushing a small shard's busiest records

## Problem

`small-irregular` had 0.51% to 0.82% of slow arrival reads, against a target of 0.35%. An uncommitted trace of the estimator split them, on seeds 8100 to 8102 (0.75% in all):

| Cause | Points | Shards |
| --- | --- | --- |
| No copy, in the first round trip | 0.09 | 123 of 5,889 arrivals, all on shards under 4 MB |
| No copy, after that | 0.35 | The same |
| A replica without a lease, nearly all in the first round trip | 0.09 | Many, with a few reads each |
| Waits for a write | 0.21 | Busy ones. 78% had three or more holders, and 94% were outside the leader's region. |

Real processes at 39e7e978 agreed on seed 8100: 0.40 points without earlier demand, 0.06 remote otherwise and 0.17 of waits, with a multi-region write ratio of 1.53 and 3.39 copies.
The first, third and fourth rows alone exceed the target on these seeds. Waits at the leader, which conditional commits cause, are only 0.01 points, so I left their cost rule alone.

## Options

`TestSmallShardServesMostReadsBeforeItsCopy` sends 50 Zipf reads a second to a shard of tokyo, in virtual time on links of 5 Mbit/s. Cells have the remote reads from mumbai / frankfurt, on one seed.

| | 50 KB | 300 KB | 1 MB | 3 MB | Seconds until frankfurt's replica of 1 MB |
| --- | --- | --- | --- | --- | --- |
| No cache, as [before](cache-policy.md#small-shards-get-no-cache) | 19 / 31 | 35 / 52 | 63 / 79 | 139 / 161 | 1.58 |
| A cache with a prefill and repeated requests | 18 / 29 | 27 / 46 | 50 / 66 | 98 / 118 | 4.28 |
| A push of 1 s, without repeated requests | 19 / 33 | 26 / 41 | 40 / 56 | 60 / 85 | 2.60 |
| A push of 1 s | 14 / 23 | 16 / 28 | 31 / 45 | 56 / 74 | 2.60 |
| A push of a round trip | 14 / 23 | 20 / 31 | 34 / 42 | 69 / 87 | 1.86 |
| **A push of a round trip and 150 ms** | 14 / 23 | 17 / 28 | 31 / 45 | 65 / 84 | 2.02 |

A leader refuses a cache for a single read, and the node used to await that refusal before it asked again. It now repeats the request when its read count doubles.
The longest push saves a few more reads at 3 MB, but takes more from all copies on the link. Small shards now sample their reads, in at most 16 KiB per replica.

## Planner weights

Estimates without the push, as means of the same seeds. I changed no weight, because those that gain use much of the slack in both guards.

| | Slow arrival reads | Of them, waits | Multi-region write ratio | Copies |
| --- | --- | --- | --- | --- |
| Default | 0.753% | 0.207% | 1.498 | 3.351 |
| `ConflictShare` 0.1 | 0.744% | 0.200% | 1.497 | 3.350 |
| `LeaseCostPerHour` 0.05 | 0.739% | 0.198% | 1.506 | 3.350 |
| `ArrivalWeight` 30 | 0.703% | 0.167% | 1.578 | 3.431 |
| Also `ConflictShare` 0.06 and `HandoffCost` 2 | 0.666% | 0.142% | 1.577 | 3.431 |
