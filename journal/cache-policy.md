# Who gets a cache, and who a copy

## Problem

A leased cache makes a region's reads local within round trips, but it slows the shard's writes as any lease does. Its request reaches the leader before any demand report.
And the planner copied a whole shard for every unannounced team: in `surprise`, copies moved 1,301 MB to save 15 MB of forwarded reads.

## Admission

| Option | Outcome |
| --- | --- |
| Admit every request | Not built. One read from frankfurt would raise tokyo's writes from 70 to 250 ms for a minute. |
| Admit what the plan says | Kept as the only rule for closing. By itself it is slow: the tracker distrusts a few close requests, and takes 20 reads for 1,050 an hour. |
| Also plan once with the rate of the request's burst, for a trial of 10 s | Chosen. Beside a write a second, one read opens nothing, and 30 reads have a cache within 300 ms on a round trip of 250 ms. |

A user who opens a channel every 80 s would start a trial each time. A shard therefore has none for 10 minutes after its plan has closed a cache: in virtual time,
six such bursts beside 2 writes a second held a cache for 10 of 480 s. The plan itself can still open one, and an open one has the hysteresis of a lease.

A refused node asks again only after 250 ms, so the leader invites it when the report arrives. The region of a failed leader is admitted without a plan, since its forecast failed with it.

## Cache or copy

I first meant to scale a copy's value by the cache's share of misses. By calculation that changes nothing: a session is expected to last 2.5 hours, in which 20 users with 0.5% of misses
repay 300 MB four times. What matters is the length of the visit, which nobody knows. The planner now expects a visit to last as long again, less the copy's duration, and so copies once the
cache has cost as much as the copy. For 300 MB and a read a second, that takes 22 s with 50% of misses, 18 s with as many writes as reads, and 6 hours with neither.

- Misses of the first 10 s do not count, because no copy would have saved them.
- My first version counted every read that `TryRead` had not answered. That included waits and blocking reads, and left out the misses of the region's other nodes.
- The price: a shard that caches badly now starts its copy 10 s or more later than before, also on idle links.

`surprise`, seed 11, one run on a busy machine: 41 MB between regions and no copy, with 4.95% of frankfurt's reads remote in the first minute and 0.28% afterwards.

## Small shards get no cache

I expected a cache to halve the remote reads of the compressed scenarios. It does not: the prefill takes as many round trips as a small copy, and precedes it on the link.
An uncommitted test in virtual time sent 40 reads a second, with Zipf keys, to uniform strings on links of 6 Mbit/s. The source sampled one read per 2 KB of the shard.
Means of nine runs, as remote reads and seconds until the learner's lease:

| | 300 KB | 1 MB | 3 MB |
| --- | --- | --- | --- |
| **No cache** | 31; 0.78 | 49; 1.23 | 107; 2.67 |
| A cache without a prefill | 36; 0.90 | 50; 1.32 | 91; 2.77 |
| A prefill of up to 200 KB | 36; 0.90 | 48; 1.41 | 73; 2.96 |
| The whole prefill | 36; 0.90 | 48; 1.41 | 95; 5.33 |

A bounded prefill would gain a third at 3 MB, and nothing for the shards that most arrivals of those scenarios have. I did not build it.

## `small-irregular` stays above 0.35%

Estimates, as means of seeds 1 to 3. Each row changes the second one, unless it says otherwise.

| | Slow arrival reads | Of them, waits for a write | Multi-region write ratio | Copies |
| --- | --- | --- | --- | --- |
| bd3778b, with its own estimator | 0.659% | 0.162% | 1.481 | 3.374 |
| Conditional commits, caches, and [rates that trust the forecast at first](write-ratio.md#leaders-chosen-by-noise) | 0.615% | 0.153% | 1.444 | 3.373 |
| **Measured waits only raise the assumed ones** | 0.589% | 0.127% | 1.432 | 3.373 |
| `HandoffCost` 1, with 36% more handoffs | 0.600% | 0.136% | 1.417 | 3.373 |
| `LeaseCostPerHour` 0.02 | 0.599% | 0.140% | 1.445 | 3.372 |
| `LeaseLeadSeconds` 5 | 0.587% | 0.138% | 1.485 | 3.372 |
| `WriteCostPerMs` 0.01, `SwapCost` 2 | 0.567% | 0.122% | 1.537 | 3.361 |
| `ArrivalWeight` 100, with as many reserve learners | 0.558% | 0.124% | 1.633 | 3.370 |
| `HandoffCost` 1, `NewTeamProbability` 0.05 | 0.593% | 0.132% | 1.416 | 3.434 |
| `HandoffCost` 1, `MinCopyPresence` 0.03 | 0.609% | 0.146% | 1.426 | 3.405 |
| The third row on links of 10 Gbit/s | 0.517% | 0.132% | 1.432 | 3.319 |
| The third row with bounded clocks | 0.467% | 0 | 1.557 | |

Round trips dominate, not bytes: an arrival's hour lasts 7.5 s. Of the third row, 0.20 points pass before the leader has heard of the arrival or before a replica has its lease, and 0.13 wait for writes.
That leaves 0.02 of the target for all copies and caches, which now take 0.26. No weight closes the gap, and those that gain most cost write latency, so I changed none.
What remains to try is a leader that sends the hot records with its first reply, which would save two round trips of each cold arrival.

## Real processes

bd3778b against 34ca632a, which also has the cache's protocol, its prefill and conditional commits. Each figure is one run on a fresh seed, with 5 cores of an AMD EPYC virtual machine
whose other cores ran the other workloads. No run had an error or a violation.

| `small-irregular`, seeds 6301, 6302, 6303 | bd3778b | 34ca632a |
| --- | --- | --- |
| Slow arrival reads | 0.71, 0.60, 0.77% | 0.51, 0.57, 0.82% |
| Of them, remote without earlier demand | 0.24, 0.33, 0.37% | 0.23, 0.32, 0.37% |
| Remote otherwise | 0.21, 0.02, 0.09% | 0.06, 0.02, 0.09% |
| Waits for a write | 0.14, 0.17, 0.24% | 0.17, 0.20, 0.33% |
| Local delay and generator lag | 0.13, 0.09, 0.07% | 0.05, 0.03, 0.04% |
| Multi-region write ratio | 1.66, 1.74, 1.68 | 1.56, 1.67, 1.59 |
| Stored copies | 3.36, 3.38, 3.32 | 3.36, 3.38, 3.32 |
| Link bytes, MB | 465, 481, 432 | 468, 486, 436 |

That is no gain. The host delayed the older runs' CPUs, and on a memory file system seed 6301 gave 0.52% before and 0.50% after. Waits rose by a quarter, where the estimator
had them fall. I suspect conditional commits, which make the leader's reads wait, but did not run without them.

| `machine-failure`, seeds 6310, 6311, 6312 | bd3778b | 34ca632a |
| --- | --- | --- |
| Frankfurt's remote reads in the first 10 s | 48.8, 49.9, 57.7% | 10.6, 8.3, 11.5% |
| From then until the node returns | 30.3, 30.1, 29.8% | 0.05, 0.05, 0.05% |
| In the 30 s after its return | 0, 0, 0% | 0, 0.15, 0.08% |
| Link bytes, MB | 642, 640, 643 | 663, 661, 666 |
| The three shares with shards of 3 GB (seed 6305, 12 cores, memory file system) | 52.7, 49.0, 2.6% | 9.1, 0.08, 1.7% |
| Link bytes of that run, MB | 1,250 | 5,755 |

I did not find the cause of the last figure. The planner now moves the third voter of a shard with teams in virginia and frankfurt from mumbai to oregon, for conditional commits.
Two such copies have 6 GB, and at this size they probably outlast the warm-up: [a longer one](arrival-limits.md#ten-times-the-shard-size) removed the excess. The remote reads after the return are unexplained too. With shards of 300 MB on links of 10 Mbit/s, all fell
into its first 5 s, so the returning node probably forwards reads out of the region before it finds the substitute's cache.

## The chat workloads against 3fe0432

Three alternating runs, on seeds 7501 to 7503, without a violation. They precede the [push](pushed-records.md), which gave small shards a cache too.

| | 3fe0432 | 1458ba7d |
| --- | --- | --- |
| `surprise`: slow reads | 88.9, 88.1, 88.1% | 2.09, 2.06, 5.04% |
| Remote reads after the first minute | 66, 64, 65% | 0.39, 0.36, 0.21% |
| Write ratio of the home teams | 1.90, 1.93, 2.24 | 3.54, 3.45, 3.54 |
| Link bytes, MB | 1,270 | 39, 38, 44 |
| `machine-failure`: remote reads in the first 10 s | 52.5, 51.0, 56.0% | 7.3, 10.3, 7.6% |
| From then until the node returns | 30.8, 34.9, 30.8% | 0.05, 0.06, 0.02% |
| Link bytes, MB | 642 | 664 to 667 |
| `overlap`: slow actions | 3.29, 3.58, 2.84% | 3.10, 3.34, 2.79% |
| Write ratio | 2.45, 2.40, 2.63 | 2.29, 2.24, 2.33 |
| Write p99, ms | 504 | 324 |
| Late deliveries | 2.24, 1.80, 2.43% | 0.34, 0.41, 0.62% |

The home teams' writes are at the bound of a lease on the whole shard. Without synchronized clocks, a write cannot finish before every holder has answered that it has stopped serving the old value.
From tokyo to frankfurt that takes 250 ms, which is 3.57 times the floor of 70 ms. Only leases that exclude keys could do better, and only for writes that the visitors do not read.
