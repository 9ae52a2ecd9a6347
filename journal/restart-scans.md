# A restarting region must not block other regions

**Problem.** Each starting node asked every node to visit all its replicas, twice, each time in one callback. A call that timed out was repeated, and still executed.
When 48 nodes restarted beside three with 21,000 replicas each, requests to shards without a replica in that region took up to 65 s, and 1,955 never succeeded.

## Changes

| Change | Effect by itself |
| --- | --- |
| `/readyz` asks other nodes only within 30 s of a request. | A restart that nobody polls causes no scan. |
| One survey of a node's replicas answers all requests that preceded it. It groups voters with equal members and state, so a reply costs one step per group. | In virtual time, 24 nodes cause 4 scans instead of 48. |
| Every pass over all replicas visits 1,024 per callback. Lookups by name and the list of fenced replicas use indexes. | The loop is blocked for about 1 ms at a time (estimated). |
| A node refuses calls and forwarded requests that have waited beyond their timeout. | After a pause, it executes none of the expired backlog. |

The same case on 53 processes, with two cores for each loaded node, 500 requests a second, and other work on the machine. The new runs had 12 cores and up to 24% steal, the old one 8 cores.

| Polling of `/readyz` | Slowest request of each run | All 48 ready | A loaded node's loop was busy |
| --- | --- | --- | --- |
| Before | 65 s | not in 25 s | 68% |
| None | 0.91, 0.15, 0.08, 0.08, 0.17, 0.40 s | | 8% to 12% |
| All nodes at once | 0.19, 0.09, 0.19 s | 4.9 to 5.4 s, 0.6 s after they serve | 10% |
| One node after another | 0.18, 0.24, 0.15 s | 23 to 25 s | 40% to 49% |

No request of the new runs failed. Five other clusters shared the cores during the run of 0.91 s. Polling in sequence shares no survey, and a visit costs about 3 µs where I had assumed 1.
`TestRestartingRegionSharesScansOfOtherRegions` keeps the case in virtual time.

## Options for `/readyz`

| Option | Verdict |
| --- | --- |
| Ask only the nodes that share a shard, and ignore other failures. | Unsafe. A rolling restart goes on to any node, also to a co-voter of the failed one. `/readyz/stop` knows the next node, so it has this scope, and is now the documented step. |
| Counters that each replica updates when it changes | Not built. A voter stops being caught up through time and liveness, without an event of its idle replica, so a counter could be stale in the unsafe direction. |
| A cursor per requesting node | Not built. It bounds a callback but not the total: 167 nodes would cost 20 million visits at 60,000 replicas. |

## Expired requests without synchronized clocks

A request carries its sender's monotonic time. The receiver keeps the least difference to its own clock, and takes any excess for queueing. That includes socket buffers and the link, which a time of receipt would miss.
A sender whose clock was suspended looks delayed for ever. Letting the minimum decay would refuse it for a multiple of the suspension.
So the refusal is a message, and a caller that still waits repeats its request and resets the minimum. A wrong estimate costs one round trip. A sender's first request is never refused.

## The limit on a callback

Callbacks take no virtual time, so no test had noticed a long one. Virtual time now panics at the 5,001st distinct replica of a callback.
With 6,000 shards and ten kinds of fault, that found four more cases: the timers of all replicas after a restart, a start with only orphans, and the batches after a stalled log and a stalled apply worker.
Those batches now hold at most 1,666 shards. Their effect on peak throughput was not measured.

The pass over held replicas had been atomic for a reason: a waiver must list every peer that some replica awaits. The rollback detector therefore takes no step between two batches.
Its reset of the waits for abandoned ids was overlooked at first, and could hide a peer from a waiver at the end of a pass. It now precedes a whole pass.
Two thirds of the simulator's seeds use batches of one or two replicas.

## Retained copies

The staging service sorted and visited all copies in one callback each second, and visited them again for each lookup by name and each report. Those visits now count, as do the planner's of its led shards.

| Work | Now |
| --- | --- |
| Expiry, eviction, disk allocation and the quota | Steps of a round, in batches. Each tests a copy again before it acts, and the ranking is built by insertion into a tree. Up to 1,024 copies take one callback, as before. |
| Lookups by name, totals, and the recoverable copies | An index that follows each change of a cursor |
| The names and the evidence of all shards, and the checks of fenced replicas | Batches. They look for both a copy and a replica, because one can become the other meanwhile. |
| The reported count of fenced replicas | Only 1,024 are tested for a pending purge, so a larger count is an upper bound. |

A coroutine would have kept the round in one function, but a crashed simulated node would leak it. An admission during a round can count twice against the quota until the next round.

Still in one callback, and not counted, are: copying the ids at the start of a pass, sorting the ids of orphans and of a class of voters, ranking the learners beyond the quota, pruning the learners' last entries after a reboot, and listing the archives.
