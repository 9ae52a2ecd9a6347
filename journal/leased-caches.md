# The protocol of leased caches

## Problem

A region read remotely until it had the whole shard. In the chat workload `surprise`, 84% of the unannounced teams' reads were slow, and 56% were still remote after the
first minute, while 1,268 MB crossed the links. [Leased caches](../docs/internals/caches.md) describes the result.

## Options

The starting point was a model-checked design: a lease holder outside Raft, which gets notices and then effects. The other options in this table were argued, and not built.

| Question | Rejected | Chosen, and why |
| --- | --- | --- |
| What holds the lease | A partial learner needs a durable log, and exceptions in checksums, staging, backup and recovery. | A holder that no configuration lists, so nothing can select it. |
| The read path | A second implementation of waits and blocked reads | The cache is a replica without Raft, whose log is the notices. Conflict tests, visibility times and blocked reads are the same code. |
| A conflicting read | Forwarding takes a whole round trip. | It waits for the effects, which are less than one away. |
| Who draws the id | The leader, as in the model. A follower's grant can overtake the leader's reply. | The cache. A duplicate request can then open an id twice, so the leader counts no notice before it is acknowledged. The model counted those of the first message at once. |
| A voter swap | The model ends the subscription. | The cache follows membership entries by the learners' rule, and keeps its lease. |
| A lost update | Retransmission | The cache subscribes again and resumes, which a leader change needs anyway. |
| The reply to a miss | The fill alone, from which the receiver computes the result | Both. Forwarded reads with their fills were 1.2 to 1.5 MB in `surprise`, and no command runs on the receiver's event loop. |
| A handoff | Moving the subscription to the successor, which would have to capture effects as a follower | Resumption. On links of 250 ms, the cache is without a lease for 0.5 to 0.9 s per handoff or failover. |

The id and the voter swap differ from the model, so only the simulator and the scripted schedules have checked them.

## Results

These are single runs of real processes on 4 cores of a busy machine, with the prefill and the planner's policy. The gain of the protocol without those two was not measured.
No run had an error or a violation.

| `surprise`, by seed | Before: 614 | 612 | 614 | 616, a later commit |
| --- | --- | --- | --- | --- |
| Slow reads of the unannounced teams | 84% | 4.5% | 5.6% | 6.3% |
| Their remote reads after the first minute | 56% | 0.38% | 0.13% | 0.18% |
| MB between regions | 1,268 | 431 | 342 | 152 |
| Write ratio | 3.06 | 4.80 | 5.13 | 4.77 |
| The same of the home teams | 1.73 | 3.69 | 3.55 | 3.52 |

**Writes pay for it.** Tokyo's writes now wait for frankfurt, 250 ms away, from the first seconds of the visit instead of from the end of the copy.

| `machine-failure`, by seed | 613 | 615 | 617, a later commit |
| --- | --- | --- | --- |
| Frankfurt's remote reads in the first 10 s | 8.5% | 8.0% | 9.2% |
| The same until the node returns | 0.03% | 0.06% | 0.07% |
| Write ratio | 1.74 | 1.64 | 1.68 |

With 20,000 subscriptions to 6,667 shards, in virtual time, every shard has applied a write 2.8 s after the failure of the leaders' region, 1.6 s after that of a region with caches,
and 3.1 s after both. 20,000 simulator seeds had 2.8 million cache hits, 144,000 subscriptions and 45,000 resumptions, and no failure.

## Wrong guesses

- **An empty `XREAD` fills what the next one needs.** It reads only the stream's metadata, so the entry that it waited for was a miss. It now also requires the range after the last entry.
- **Forwarded reads are enough to resume.** They first have to find the new leader, so a sparse reader paid for several. The new leader now invites the listed caches.
  That did nothing in a handoff while the old leader closed its subscriptions before the transfer, because its last reader list then named no cache.
- **A clean stop needs no code.** Placement hands off only replicas, so the stop of a cache's node would have paused writes like a crash.
- **A test that reads a key after a resumption checks the resumption.** The first forwarded read replaces the stale record, and so does a prefill. Two mutants survived until their
  tests resumed through another key.
- **A fence's wait for caches shows in a recovery.** The query of the cache's silent node times out late enough to hide it, so the test asks the voters directly.
