# Heartbeats during long loop iterations

**Problem.** With 250,000 replicas per node, a promise expired at a garbage collection of 1.3 GB, and one expiry costs
15 to 35 s of elections and planning ([scale.md](scale.md)). All runs below had three processes with 250,000 to 340,000
replicas each, on 6 virtual cores that other work also used.

## Wrong guesses

I expected assists on the loop, or a scan that cannot be preempted. Forced collections of idle nodes showed neither.

| Collection | Duration | Expired promises | Longest wait in one node's execution trace |
| --- | --- | --- | --- |
| One node | 0.6 s | 0 | not traced |
| All three at once (two runs) | 1.5 to 2.1 s | 0 | under 40 ms |
| All three on one core | 9 to 10 s | 0 | 41 ms |

Under load, assists took under 30 ms of a cycle's 6 to 15 s of CPU time, and the world stopped for at most 25 ms.

## Cause

While shards were being created, 11 promises expired, all during a collection or just after one. A collection triples the duration of
a busy iteration, presumably through write barriers and the mark workers' share of the cores. A log of long iterations
showed 250 ms without a collection and up to 770 ms with one. They held a thousand requests, a few batches of shard
messages and one flush.

Heartbeats, their responses and the completions of log writes all waited for the iteration. So the node saw a peer that was
silent for 600 ms, or a log write that was pending for 600 ms, and stopped asking for renewal, as rule 16 says. Most
expiries were logged with `is_responsive=true`: heartbeats were arriving. One expiry needed no collection at all.

The original observation followed 20 s after the last creation, while the catalog was still confirming creations. That fits, but I did not reproduce that very case.

## Options

| Option | Result |
| --- | --- |
| Liveness on a goroutine of its own | Not built. Replicas read promises without locks, and the simulator would no longer run the same code. A blocked loop would also keep its leases. |
| End each iteration after a time limit | Not built. It shrinks the batches of an overloaded node, and a heartbeat would still wait behind the posted backlog. |
| Priority events between callbacks | **Kept.** |

Once an iteration has lasted 20 ms, liveness messages, priority timers, and the completions of the log and apply workers run after the current
callback or peer message, and their output is sent at once. Deferred callbacks keep their order and still run last.
A loop that is blocked in one callback sends nothing, so its leases expire as before.

| Version | Creation load | Forced collections of all nodes | Longest iteration | Expired promises | Warnings of a slow log write |
| --- | --- | --- | --- | --- | --- |
| Before | 16 s | 1 | not logged | 2 | 3 or more |
| Before | 22 s | 2 | 770 ms | 2 | 3 or more |
| After | 40 s | 6, the last two as the load ended | 1,180 ms | 0 | 0 |

That last run still warned six times of a stalled apply worker, whose completions had no priority yet. They got it
afterwards, and the run was not repeated. The parts of the change were not measured apart. Between a fifth and two fifths of the writes
failed in each of these runs, since the load was an overload.

## What remains

- Delivering one read of a peer connection took up to 600 ms, and nothing overtakes a single message. A delay of 350 ms makes a peer
  unresponsive for a moment; only 1,250 ms ends a promise by itself.
- The virtual loop's callbacks take no time, so only tests of real processes reach this code.
- A mass election is no cheaper. After a restart of all three nodes, loading 290,000 replicas took 20 s, and electing their leaders another 80 s.
  The profile is flat.
