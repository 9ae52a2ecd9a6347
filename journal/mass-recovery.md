# Recovery of all shards at once

**Problem.** Three measurements had become worse than at `0cdcc34` ([independent-check.md](independent-check.md#the-slower-recovery-is-a-regression)).

- After all links failed, writes resumed in 3.9 to 8.0 s instead of 2.5 to 4.8 s. After all nodes paused, they took 2.9 to 3.9 s instead of 1.1 to 1.7 s.
- Three restarted nodes with 50,000 replicas each had a leader in every shard after 19.8 s instead of 8 s.
- About one simulator seed in 100,000 took over 5 s to accept a write.

All times of processes are from two virtual machines with 8 AMD EPYC cores, whose speed drifts within minutes.

## The limit was the processors

The suspects were all about the 9 Mbit/s links: read grants, resync rounds, queued reads. A temporary build logged, every 250 ms, each node's messages by kind, bytes per link and
processor time. The busiest link was 50 to 65% full, apart from one second. The machine was 85 to 90% busy before the fault (`0cdcc34`: 80%), because the test's load makes
the planner add about 700 learners a second. Afterwards it was 99% busy for 7 s, and every hop of a message took 100 to 300 ms. So any needless message delays all others.

| Counted after all links failed, with 10,000 shards | Cause | Change |
| --- | --- | --- |
| 111,000 inquiries and answers, most of 7.5 MB in 0.5 s | Replicas without a leader asked silent nodes. The transport kept the messages for its next connection. | No inquiry goes to a silent node. |
| 70,000 heartbeats | The ticks that make the library step down | They are dropped. |
| 70,000 releases and answers | Vote grants were released whose node lease had ended. | Only valid grants are released. |
| 1,500 elections a second, of 35,000 permitted | One batch of 6 started per timer event, and an iteration of the loop took far longer than the timer's 2 ms. | Missed batches add up, to 128. |
| Competing campaigns, and then failbacks | Every voter campaigned. | The others leave 1.5 s to a former leader that has returned. |
| A search without a route sent no probe for 1.3 to 1.8 s. | It waited for a catalog call that was lost. | A node is probed as soon as it responds again. |
| 10,000 elections, plans and subscriptions | Leaders stepped down just as the links returned. | A node that reaches no other region keeps its leaders for 10 s. |
| Ten times the bytes of forwarded reads | An isolated leader took its readers for late, and removed them from its plan. | It gives no penalty, and starts no placement step. |

After a pause, a node blamed its peers for its own absence. It revoked 11,000 read grants for 5 s, took peers for silent and links for congested, and sent a heartbeat to every
follower, since its held node leases were invalid for one round trip. Timeouts now count from the end of the pause, in the transport too. Placement steps wait as long as the outage lasted, up to 3 s.

| `TestAllLinksFail`, each row on top of the last | Writes resume, s | Longest time without a leader, s |
| --- | --- | --- |
| `0cdcc34` | 3.2, 3.0, 3.3 | 2.3, 2.0, 2.5 |
| Before | 4.8, 4.3 | 5.7, 4.5 |
| The first five changes | 3.9, 3.6 | 2.7, 2.5 |
| Probes | 3.2, 3.3, 3.2, 2.7, 3.2, **5.5**, **5.4**, 2.7, 2.8 | 1.9 to 3.0, and once 4.6 |
| Leaders stay | 2.2, 2.4 | 2.5, 3.0 |
| No penalty | 2.2, 2.8, 2.2 | 2.6, 1.7, 2.6 |
| Steps wait | 2.4, 2.0, 2.4 | 2.5, 2.6, 3.7 |
| The same with the penalty | 3.4, 2.4, 1.6, 1.8 | 3.0, 2.2, 2.3, 1.3 |

I took the probes for enough, until the two slow runs. It is what an outage of over 10 s still gets. Leaders that never step down would cover that too, but a
survivor of two lost machines would then report a leader for good.

In `TestAllNodesPause`, writes resumed in 1.8 and 3.7 s before, and in 2.1, 2.2, 1.6, 1.6, 1.4 and 1.6 s without the revocations. With waiting steps they took 1.1, 1.2, 1.2, 1.1 and 1.0 s,
like `0cdcc34`. That is the gain of the waiting steps: after a failure of all links it is within the noise, as is that of the penalty. The latter is for readers, whose penalty would outlast a short outage.
A candidate that timed out on resuming discarded the votes that were about to elect it. Letting it finish cut the longest time without a leader, which includes the pause of 3 s, from 3.9 to 4.7 s to 3.4 s.

In virtual time, `TestRecoveryFrom...` counts messages per idle shard. An election needs 20, and new grants need 8.

| | Before | After |
| --- | --- | --- |
| All links fail for about 4 s | 37.7 | 8.2; after 20 s, 19.3 |
| All nodes pause | 4.0 | 0.05 |
| All nodes restart | 22.6, and a third of the shards change their leader | 20.0, and none does |

With fresh seeds 9201 to 9203, alternating `0cdcc34` with `7cb3f36` before its last rebase. All runs passed `-bounds`.

| Seconds | `0cdcc34` | Now |
| --- | --- | --- |
| `AllLinks`: until writes resume | 3.0, 2.7, 2.5 | 2.6, 2.5, 1.8 |
| Longest time without a leader | 2.4, 2.1, 2.0 | **3.1, 2.7, 3.0** |
| `AllNodes`: until writes resume | 1.07, 1.24, 1.10 | 0.96, 1.04, 0.86 |
| Longest time without a leader | 3.2, 4.1, 3.1 | 3.4, 3.4, 3.4 |

The second row is worse. The slowest shard that I traced was inside a handoff: its former leader resumed, was deposed by the target's term, and kept the third voter bound for 750 ms.
About half as many more requests get an error after a failure of all links, 6,000 to 7,300 against 4,100 to 4,600. The deadline fell from 2.5 to 1.8 s, which may explain that; I did not check.

Not built: a priority for shards with requests in the receiver, and a slower pace of idle elections. A shorter interval between connection attempts would save up to 0.2 s of the first 0.5 to 0.9 s.

## A restart with 50,000 replicas

Loading took 2.2 to 2.6 s, and the elections 5.5 s of saturated loops. Then about 30,000 failbacks followed for 9 s, a few hundred of which were always between two leaders. So the
benchmark saw all shards led only after 16.7 s. A replica now takes its stored vote for the former leader, and that run had no failback: 9.2 s. Without the inquiries of replicas that had
just voted, it was 8.4 s. The benchmark's time until serving includes `/readyz`, which has come to wait for every shard. Its scans take a tenth of the loop meanwhile, which I left.

The heap per replica had three small wastes: the state of a refused request, a timer that had fired, and 16 bytes of padding that put `Replica` into the size class of 1,024 bytes instead of 896.

| `IdleCluster -idle 2s`, one run each on one machine | Serving, s | All led, s | Heap per replica, bytes |
| --- | --- | --- | --- |
| `0cdcc34` | 6.4 | 6.4 | 5,758 |
| `ac33f75` | 9.2 | 16.7 | 6,224 |
| `ac7ffee` before its rebase | 8.0 | 13.0 | 5,918 |
| `7cb3f36` before its rebase, in which `Replica` had grown by a word | 6.7 | 9.2 | 6,072 |
| `87de319` | 6.0 | 6.0 | 5,938 |

The time until all shards are led still varies. I take it for failbacks again: a node that has finished its own elections goes on with those of a slower one.

## The simulator's tail

I read the traces of about 30 seeds that took over 4 s. Each change alters every run, so a seed holds only for its build.

| Kind | Cost | Change |
| --- | --- | --- |
| A voter's nearest source has swept tombstones, and the other source falls silent (116104158 at `a8758e5`) | 4 s | The first is asked again at once. |
| The only voter that can win learns of a later term from a refused pre-vote, and waits for an election that nobody holds (223 at `ed5f3ba`) | 1 s | It campaigns at once, and without backoff while a request waits. |
| A heartbeat response that was 4.7 s late revived a crashed peer, which withdrew the attestation about it (5000792 at `ac33f75`) | Unbounded | Overtaken responses are ignored. |
| A follower is paused while its leader is removed. It postpones its node lease, so its vote grant outlasts the leader's attempts to release it. | Unbounded | A candidate's entry of a later term revokes the grant. |
| A node is declared lost just after its start, and no neighbor sends it the round trips that it needs to serve | 10 s | It asks every second until it has them. |
| Its neighbors' calls to its previous boot have yet to time out | 1 s | Their first reply carries the round trips. |
| The other source of a full copy answers, but has no replica. That is my reading of one trace, and a scripted test reproduces it. | 4 s | Two failures count as tried. |
| A leader with a stalled disk confirms its role to probes | 1.5 s | It answers as a replica without a leader does. |
| Shards that cannot commit fill the node's write window | 1.5 s | The share for quiet shards needs a lease. |
| The outgoing voter of a swap wins, and steps down | 0.9 s | It campaigns last. |
| A voter waits for one that is stalled or lacks entries | 0.2 s | It does not. |
| A pre-candidate votes for another, and then deposes it | 1 s | It ignores the answers to its own pre-vote. |

| Build | Seeds | Over 4 s | Longest, s |
| --- | --- | --- | --- |
| `ac33f75` | 30,000 from 5000001 | 15 | One failure |
| `7cb3f36` before its rebase | 14,000 from 7000001 | 6 | 4.76, which `547be4b` addresses |
| `547be4b` before its rebase | 24,000 from 8000001 | 7 | 4.35 |

Three sweeps of builds in between, with 68,000 runs, had two more slow recoveries, each of a new kind. So 24,000 seeds do not show that none is left.

What remains is a sum of necessary steps: 2.1 to 2.4 s until the node lease of a stalled or deaf leader ends, an election over a round trip of 250 ms with syncs of 50 ms, and then either
a snapshot or the creation of the shard, with a second election. A node whose applies stall can also win an election before it has noticed, which costs 1.2 s.
