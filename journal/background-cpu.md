# Background work during a scenario

## Problem

On 60 machines of two cores, most slow reads of `large` were a shortage of CPU, and 1.5% of arrival reads were remote
([scale.md](scale.md)). I expected the planner to be worse on small, quiet shards with one or two weeks of history.

The replays below use a slice of `full` with its density per node: 12,500 shards on 6 nodes, all on 4 cores that other work shared.
Each is one run. Their counts and shares of a profile are usable, and their latencies are not.

## Placement was not the limit

| `sunkv estimate` | Slow arrival reads | `ready_share` |
| --- | --- | --- |
| `full`, 25,000 shards | 0.28% | 98.7% |
| `large`, 20,000 shards | 0.23% | 98.6% |
| `standard` | 0.34% | 98.8% |

The first replay, before any change, had 0.45% remote arrival reads and a `ready_share` of 97.8%. It had copied 182 of its 194 MB
when the warm-up ended. So no weight, limit or step of a copy was changed.

## A node that received no copies

The second replay had 3.7% remote arrival reads, nearly all in oregon. That node had staged 0.95 MB and then nothing for 15 minutes, with up to 184
copies queued. It checked `storage.IsOverloaded` five times a second and compacted nothing. Its next flush started a compaction, and the queue
emptied within 30 s.

The check counted level 0's sublevels, but Pebble compacts by the overlap at any one key. Tables that each overlap only their neighbors have
many sublevels and little overlap, so the wait has no end, and a node without users writes too little to flush. A test builds that state, and
failed before the fix. The node's own files were gone, so that it had this layout is an inference. Copying now pauses only while a
compaction runs, whatever the reason. The replay was not repeated. This may explain some of the 1.5% above.

In the same replay, other work starved the machine for a minute of the warm-up, and one node was killed. Oregon had stopped before that.

## Changes

| Change | Gain by itself |
| --- | --- |
| No plan for a report from the leader's region, if no other region has demand and the nearest one is a voter | Applies to the 85% of shards with one region, unless a traveller has read at a voter. The estimate of `full` is unchanged in every digit. |
| Expected requests postpone the next prediction, for up to two hours | 764,000 to 393,000 predictions in the estimate of `large` |
| Idle models predict at an offset within the step | Not measured. Before, all were due at the same instant. |
| Timers of plans, reports and counts on a grid of 125 ms | No count from before. Now 9 of the loop's 400 wake-ups a second at frankfurt's peak. |
| Running totals instead of visiting all replicas, for eviction and the tombstone sweep | 0.9% of all samples, in single callbacks of about 15 ms every 10 s |
| Staging queues indexed by source region | 179,000 to 28,000 visits for the same 404 copies, in virtual time |
| Planning the staging queue keeps its trees if the order is unchanged, samples the sources, and runs a fifth as often on long queues | Not measured. It took 3 to 6 ms for 1,000 copies, 60% of it in those two parts. |
| Models are encoded by a worker | Not measured. A batch occupied the loop for up to 12 ms. |

In 150 s of frankfurt's arrival, the planner, placement, demand and forecast went from 7.9 to 4.6 s of samples, or from 12.8% to 7.1% of that node's.
That is the first four rows together.

The index helped less on real processes than in virtual time. The scheduler still took about 2.5% of a core at a wave's target,
mostly cache misses in its lookahead of 32 copies per grant.

## What failed

Postponing predictions after any request that the outlook expected made `wrong-forecast` worse: after its first prediction, an unexpected session looks
expected. Now the session's start decides.

| Slow arrival reads in the estimate of `wrong-forecast` | Four seeds | Mean |
| --- | --- | --- |
| Before | 8.64, 11.25, 6.97, 7.15 | 8.50% |
| Always postpone | 9.01, 11.43, 7.16, 7.72 | 8.83% |
| **Only in sessions that were forecast** | 8.76, 11.24, 6.84, 7.07 | 8.48% |

Its mean `write_ratio` went from 1.139 to 1.142. `standard` was estimated only with the middle row: 0.344% to 0.349%, and 1.0673 to 1.0678.

The staging index made `TestStormFindsAQueueAtOneSender` fail. Shifting the moment at which the link slows showed the same failure in 1 of 12 runs with and without
the index. The estimator compared each congestion's rate with the first of a series, and one low first sample restarted the count. It now compares with their mean,
and 30 of 30 runs pass.

## Not done

- A multi-region shard is still planned for each report, at about 40 µs. Skipping routine reports would save about 1% of a core, by calculation.
- A change of policy or settings schedules all shards in one callback, which took 33 ms for 3,000.
- Most of the loop's wake-ups are now for replication: messages, log writes and applies.
