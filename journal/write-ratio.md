# Where the write ratio goes

## Problem

`write_ratio` must be at most 1.15 on `standard`. Two fresh seeds gave 1.153 and 1.131. One millisecond of every write is 0.014.

## Breakdown

From `--diagnostics`, single-region shards were 6.4 and 4.8 ms over their floor. Charging that to every write gives 0.089 and 0.067, and leaves
0.064 for placement in both runs, which is what the estimator predicts.

I first blamed staging for the worse run, whose first day had 1.177 and its second 1.129. But 91% of all staged bytes had crossed before measurement began.
Local reads and the load generator were late in the same minutes, while other work loaded the machine's remaining cores.

### The flat part

A run of `small` with uncommitted timers, on idle cores, where single-region writes were 4.6 ms over their floor. Means of day 1:

| step | ms |
| --- | --- |
| The leader's log write, with its queue (the sync is 0.62) | 0.84 |
| The append's trip beyond the link's delay: 0.48 for 430 bytes at 7.2 Mbit/s, 0.09 in the link's queue, 0.09 of emulator lateness, and sockets | 0.90 |
| The follower's log write (the timer does not tell it from the leader's) | 0.84 |
| The acknowledgement's trip beyond the delay | 0.47 |
| Applying | 0.21 |
| The rest between proposal and result | 0.2 |
| Load generator, frontend and router, by subtraction | 1.2 |

No step dominates. The two log writes are in series on purpose: a follower that has an entry must know a write sequence of the leader that covers it, or a
leader's rolled-back disk could go unnoticed ([old-disks.md](old-disks.md)). Overlapping them would gain 0.012, and needs a second message per write
to carry that sequence. I left it.

### Placement

The estimator, with each write classified by the scenario's rows, on `standard` seed 2:

| cause | part of the ratio |
| --- | --- |
| Two regions are at work at once, and both read locally | 0.0425 |
| One region is at work, and another leads | 0.0082 |
| A read lease before its users come, after they leave, or without any | 0.0059 |
| The nearest region has no voter | 0.0052 |
| Pauses of handoffs | 0.0005 |

The first row is the price of read leases: a real run [without them](ablations.md) was 0.043 lower. A write from a reader's region pays the trip to the leader, and
then the leader's wait for that same reader. The reader could answer one round trip sooner if it knew that no other lease holder exists. That changes
the lease protocol, and was not tried.

## Weights

Every setting that I found trades slow reads for write latency. Estimates on `standard`, seed 3:

| `WriteCostPerMs`, `SwapCost`, `HandoffCost` | write ratio | slow arrival | slow |
| --- | --- | --- | --- |
| 0.02, 2.5, 2 (before) | 1.0698 | 0.174% | 0.015% |
| 0.03, 2.5, 3 | 1.0658 | 0.185% | 0.025% |
| 0.04, 4, 8 | 1.0674 | 0.186% | 0.036% |
| **0.04, 5, 3 (chosen)** | 1.0637 | 0.204% | 0.036% |
| 0.06, 7, 4 | 1.0587 | 0.230% | 0.076% |
| 0.06, 6, 6, with `ArrivalWeight` 30 | 1.0655 | 0.217% | 0.072% |

On seeds 1 and 2 the choice gains 0.006 and 0.005, and costs 0.027 and 0.019 points of the headline, which [stripes](staging-protocol.md#stripes) had given
more margin. On five seeds of `wrong-forecast`, its slow reads are 0.62 to 0.91 times those of `reactive`, against a limit of 1.1. The choice was not compared in real runs.

On a quarter of seed 1, halving `ArrivalWeight` gained 0.003, and nothing else over 0.002: cheaper handoffs, swaps or copies, less hysteresis, a shorter lead, or more weight on silence.

## A miss after the work on CPU time

`standard`, seed 205, gave 1.167 at 9eecd91, against a target of 1.15 and 1.131 on seed 204 before. I ran 2,000,000 shards on the
machine's other 12 cores during day 1, which gave 1.191, with a median write of 76.3 ms and a median read of 0.9 ms. Day 2 had
lighter neighbors, and gave 1.143, 70.8 ms and 0.6 ms. That points to the machine, and `large` gave 1.141 on machines of its own. But
the loop's pauses for reads and the longer hold of proposals are new, so a regression is not excluded. It needs a run on an idle machine.

## The gap to the estimate

Measured ratios seemed to exceed `sunkv estimate` by 0.16 to 0.24, but those figures came from different scenarios and commits. On equal seeds of `small-irregular` (6301 to 6303, at 34ca632a), the
multi-region ratio was 1.563, 1.669 and 1.592, against estimates of 1.476, 1.578 and 1.518. Single-region writes took 5.1 to 5.3 ms over their floor.

| Part of the gap of 0.07 to 0.09 | Ratio | Method |
| --- | --- | --- |
| Syncs | 0.03 | Seed 6301 on a memory file system gave 1.531, and 3.1 ms instead of 5.3. |
| Processing, sockets and transmission at 6 Mbit/s | 0.04 | The remaining 3.1 ms, which [the flat part](#the-flat-part) divides further. |
| Placement beyond the estimate, and queues | Up to 0.02 | By subtraction. |

A lack of CPU explains larger gaps: seed 1 at bd3778b was 0.17 over its estimate on a busy machine. I removed none of these parts, since the next section had five times as much to gain.

## Leaders chosen by noise

`overlap` had a write ratio of 2.72 on seed 11. By calculation, its best leaders give 2.42, and 2.25 with conditional commits. The workspace with four regions was led from virginia, at 4.23
where frankfurt gives 3.0, and one with three regions from frankfurt instead of virginia. The search was right, and its inputs were wrong in two ways. A wrong handoff then stood for 30 minutes.

- From 24 requests on, a session's rates had four times the weight of two weeks of history. One edited document decided the leader. Against a habit, that weight now grows with the session's age,
  and is half at 15 minutes.
- That left wrong leaders in half of six runs, because one edited document also gave its region a measured share of waits of 5% to 10%. Only shares from 25% on count now.

The planner and the estimator also share one model of writes, `planner.WritePath`. With it, a shard with teams in virginia and frankfurt takes oregon as its third voter instead of mumbai, which saves
frankfurt's writes 25 ms through conditional commits.

On seeds 6321 to 6324, the ratio fell from 2.68, 2.83, 2.63 and 2.56 at bd3778b to 2.36, 2.30, 2.34 and 2.29 at 34ca632a, with conditional commits. All 64 leaders were the best among their teams' regions, against 59 before.

A leader without users can be better still: singapore gives both tokyo and frankfurt writes of 230 ms, and the workload a ratio of 2.17. By calculation it lengthens those workspaces' waits by a third, so I left it out.
