# Conditional commits

## Problem

A write from frankfurt, which held a lease, to a leader in tokyo took 507 ms: request, append, acknowledgement and reply each crossed a link with a round trip of 250 ms.
In the `overlap` chat workload, those writes set the write p99, and caused most deliveries of 500 ms or more.

## Options

| Option | Verdict |
| --- | --- |
| All-to-all acknowledgements | Not built. Calculated at 375 ms, with quadratic messages and more slow reads. |
| Leases on single keys | Not built. They spare only writes that no other region reads. |
| The writer's node stops serving a key when it forwards the write, so that the leader need not wait for it | Not built. It would leave the leader's reads alone, but any earlier uncommitted entry still needs that node's acknowledgement. |
| Count the receiver's log toward the quorum in advance | Unsafe, although it would save another 70 ms. The receiver's own grants are ignored (mutant `C1_counts_receiver`), and no peer has stored its write sequence. |
| Let the farthest holder apply an entry that everyone else has | Chosen. It changes no message or stored format. |

The [rules](../docs/internals/hot-keys.md#conditional-commits) needed two additions in real Raft. Near holders get an entry late (rule 30), and a conditional commit must end that delay for
earlier entries too: without that, a scripted write took 490 ms instead of 380. And the index may not pass the last entry that was sent to the receiver, whose refusal would make Raft send everything again.

The design asked for a saving of 50 ms. The threshold is 15 ms, because the commonest pair, frankfurt and virginia with a voter in oregon, saves 25 ms.

## Cost

The saved time is added to the other holders' blocking windows. The leader counts the reads that then wait, at the planner's price of 33 ms each, and stops for 30 s when they outweigh the savings.
A token bucket that refills during the suspension was rejected on paper: it would always spend as much on blocked reads as it could have saved.
In `BenchmarkHotStream`, with 100 tail reads a second in each region, the suspension leaves 1.0% to 2.3% of the leader's reads slow.

## Results

`overlap` ran on an idle machine with 32 cores, with the variants of each seed side by side on three cores each. "Off" is cfc591dd with an unreachable threshold. Each cell has the seeds 6401 to 6406.

| | bd3778b | Off | On |
| --- | --- | --- | --- |
| Slow actions without local delay, % | 3.8, 2.8, 3.3, 4.4, 4.2, 3.6 | 4.0, 3.6, 2.4, 3.8, 4.3, 2.8 | 3.5, 4.5, 2.4, 3.9, 4.0, 2.6 |
| Write ratio | 2.74, 2.42, 2.85, 2.83, 2.53, 2.77 | 2.76, 2.75, 2.51, 2.49, 2.61, 2.43 | 2.58, 2.71, 2.35, 2.56, 2.44, 2.27 |
| Write p99, ms | 505 to 506 | 505 to 506 | 412, 326, 325, 412, 326, 326 |
| Deliveries of 500 ms or more, % | 6.4, 2.8, 4.9, 7.8, 3.9, 3.2 | 2.5, 2.8, 3.0, 4.4, 3.9, 3.2 | 4.0, 0.6, 0.3, 3.6, 0.6, 0.3 |

The planner chose other leaders in each run. On the three seeds where "off" and "on" had about the same ones (6403, 6405, 6406), conditional commits alone lowered the write ratio by 0.16,
the p99 by 180 ms and late deliveries from 3.4% to 0.4%, and slow actions went from 3.1% to 3.0%. A single write from frankfurt took 325 to 326 ms, against 320 ms of round trips.

Where tokyo has most of the users, the moved window can cost reads: those workspaces' slow actions rose from 1.5% to 2.4% and from 1.8% to 2.9% on two seeds, and by at most 0.4 points on the others.

## The remaining cause

Every run that missed a write ratio of 2.5 had led a workspace from a distant region: the one with four regions had a ratio of 3.9 to 4.4 instead of 3.1. With bounded clocks, where the planner
prices no waits, that never happened. A region's measured share of waiting reads covers only its recent reads, so one editing session set it, and the planner extended it over the day.
It now counts only from 25%.

At 630d09ca, on an oversubscribed machine, which raises the write ratio:

| Seed | Slow actions without local delay | Write ratio | Write p99 | Deliveries of 500 ms or more |
| --- | --- | --- | --- | --- |
| 6401 | 3.5% | 2.47 | 344 ms | 0.8% |
| 6402 | 2.9% | 2.30 | 330 ms | 0.5% |
| 6403 | 2.6% | 2.44 | 333 ms | 0.5% |
| 6404 | 4.0% | 2.47 | 345 ms | 1.1% |
| 6405 | 4.1% | 2.42 | 331 ms | 0.8% |
| 6406 | 3.5% | 2.54 | 335 ms | 0.6% |

Seed 6406 still misses 2.5. Two workspaces with three regions were led from oregon instead of virginia, for a reason that was not traced.

At ec10a78a, on an idle machine, the same six seeds had write ratios of 2.28, 2.23, 2.34, 2.29, 2.35 and 2.25.
Their write p99 was at most 325 ms, 0.2% to 0.5% of their deliveries were late, and 2.4% to 3.9% of their actions slow.
