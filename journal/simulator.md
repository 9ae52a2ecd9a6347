# The simulator

The problem: the lease protocol had been checked for one group around a bare Raft node. Nothing had checked it together
with shared promises, forwarding, copying, replica removal, the catalog and the disk guard.

## Design

| Decision | Alternative | Why |
| --- | --- | --- |
| Run whole `core.Core`s | Only replica, lease and liveness | Several of the bugs below lie between services. A seed still costs only about 0.12 s; its profile is flat, with the memory engine's B-tree first at 9%. |
| Its own state machine, which reports each apply | The Redis commands | A client's history shows a stale read only if the write was acknowledged first. The hook lets every node try a local read at the instant when the first replica applies a write. |
| A digest of the records, kept in the records | Only checksums at equal indexes | Replicas are rarely at equal indexes under load. The digest exposes a bad copy on one replica, at any time. |
| Each seed enables a subset of the faults | All faults in every seed | Not compared. With everything on, little commits. |

## How sensitive it is

The first 300 seeds found no wrong answer, which says little. Removing one safety rule at a time measured what the
generator can find.

| Generator | Seeds per mutation | Caught |
| --- | --- | --- |
| Faults of whole nodes and links, and random loss, duplication and delay | 400 | 14 of 29 |
| Also: rules that drop, hold or replay single kinds of messages; faults aimed at votes and grants; extreme clock rates from the start; a write from each new leader | 800, for 13 of the other 15 | 5 more, 4 of them within 513 seeds |

The two rows differ in their seed counts too, so they do not isolate the gain: three of the five were caught within 400
seeds, and one of those only because a false alarm of the disk guard now counts.

Two mutations were dropped. Without `previous_sequence`, an overtaken write is reported as unknown and never applied,
which is no wrong answer. Session eviction needs an idle minute, which a run does not have; a router test covers it.

Random schedules did not catch the removal of eight rules: a promise per boot, `MsgTimeoutNow` after a restart, the last
index in a grant, the term of a grant, releasing at a member change, the leader's grant, and both parts of the quorum
rule. **Passing seeds are no evidence for those.** They need scripted schedules.

## Bugs found

None gave a wrong answer. Most now have a scripted test in `internal/multiraft/lost_message_test.go`.

| Symptom | How often | Cause | Fix |
| --- | --- | --- | --- |
| A shard with one voter down has no leader, indefinitely | 1 in 12,000 | The incoming voter of a swap had the longest log, and did not know that the swap was committed. It refused every candidate, and as a learner never campaigned. The commit hint reached only candidates. | Pre-votes carry the hint too. |
| A leader with one voter down commits nothing, indefinitely | 1 seed | Its snapshot request was lost, and it took the follower's catch-up for an earlier leader as the answer. That one waited for an index that this leader could not commit alone. | A follower reports only a catch-up of the current term. |
| No leader for as long as one disk is stalled | 1 in 30,000 | The old leader's disk guard could not store that contact had resumed, so it dropped its followers' messages. No replica attempted a log write, so the node kept renewing their promises. | A stalled write of the guard also stops renewal. |
| A new shard never elects a leader | 1 in 20,000 | The message that creates the other voters was lost, so they voted without a state. The winner then lost its disk. | A first vote request carries the configuration. |
| A shard cannot be created, indefinitely | 1 seed | A node with a stalled disk kept answering heartbeats. It was chosen as a voter, never answered its peers' disk checks, and never became due for repair. | A node stops after 30 s of stall. |
| Two reported leaders in a term | 3 in 3,000 | A handoff's candidate is named as the leader and can lose. The router ignored a second leader of a term. | See [routing.md](routing.md). |
| A first write takes 5.5 to 6.0 s | 2 in 3,000 | A new shard's voters waited 1.5 s for a first voter that had failed. | They campaign once it is silent, or asks for no promise. |
| A first write takes 5.04 s across a cut link | 1 seed | The router had a relay and waited for a timeout instead. | See [routing.md](routing.md). |
| `Release` is repeated for ever | 3 in about 11,000 | An uninitialized replica granted and crashed before its first write, so no tombstone answered. | An absent replica acknowledges a `Release`. |
| A removed learner is never deleted | 2 in about 16,000 | It missed its removal and repeated its grant, which the leader accepted. Bound to a leader, it never asked. | A removed replica's grant is released. |
| The same | 1 in about 16,000 | Its leader was removed too, and was deleted with its `Release` unanswered. | A removed replica stays until its grants are released. |

First seen by reading: if a lagging voter has a partial copy from a failed leader, and the only other voter has
applied less, the copy started again only after 20 s, and until then the shard committed nothing. We guessed that simulated shards
were too small to reach this. Seed 1,085,745 at 0802f23 did, and recovered after 16.4 s. A voter whose leader is behind its copy now
starts again after 200 ms, and that seed recovers in 0.63 s.

## Failures that were the simulator's

- **Delayed heartbeats.** Recovery took up to 6.8 s when a heartbeat of a failed leader arrived up to 5 s late and renewed its
  promises. That fault had not ended, so the recovery clock now starts after the last delayed message.
- **A planner that keeps moving.** With a compressed clock, the predictive policy moves shards for demand that it expects,
  so the cluster is never silent. The last phase selects the static policy.
- **Late timers.** The virtual loop did not reschedule a timer when its clock sped up.
- **A new shard's waiting voters.** In seed 5202885, two first voters restarted as the third crashed, and waited for its check
  before they created their replicas. The recovery check looked for voters only in replicas, so it saw no wait. It now reads
  them from the catalog while no working node has a replica.
- **An incoming voter.** In seed 7085833, the only failure among about 86,000, all nodes restarted while a swap was logged and not committed, and its
  incoming voter then received nothing. The guard rightly waited for that node: the others might have finished the swap with it before a rollback. But the
  recovery check and the client's error both looked only at the applied voters, so neither saw the wait. Both now include logged configurations.
  The check applies one replica's list to the guards of all its voters, which is slightly wider than the rule. A mutant that ignores attestations still fails 3 of 400 seeds.
- **A poll that hid 20 ms.** The recovery check passed a write that was accepted between its last poll and 5.02 s. It now times the reply.
- **Exemptions wider than the guarantees.** A cut link excused a rollback wait for any node, and now does so only for a node behind that link. A delayed region no longer excuses a wait for the reconciliation.

## Limits of the disk guard

The first runs required recovery within 5 s after any faults, and failed in 6 of 300 seeds for two reasons that are by design.

- A voter that restarts waits for its other voters to check its disk. If one of them fails first, it waits until that one is due for repair.
- Two nodes that have lost contact resume it only after a quorum of witnesses has stored a later sequence. With three
  regions that is the third region. If it has failed meanwhile, two healthy voters wait for the repair time. Four regions
  become three when one is declared lost.

A weaker resume would be unsafe. Let A and B resume without C, and commit. Roll A back, stop B and start C. A's disk says
that B can be skipped, C knows nothing newer, and together they lose the write. So the promise of 5 s does not hold in
these cases. At first the simulator kept its lasting fault apart from all restarts, which excluded far more than those.

Now half of such runs keep the overlap, and a shard's 5 s count from the last time that the guard of one of its voters reported a wait for a node
with the lasting fault. That trusts the guard's own account, so it cannot find a needless wait. The other half therefore allow for none,
and include the overlap that [attestations](old-disks.md#which-waits-safety-requires) removed.

## Runs

About 90,000 seeds ran over many commits while these were fixed, and none gave a wrong answer. After the last fix, at
97ec041, seeds 400,000 to 411,999 all passed, at 0.15 s of CPU each on a busy machine. Their recovery time had a median of
0.73 s, a p99 of 3.2 s and a maximum of 4.4 s. Liveness bugs were still appearing about once in 10,000 to 30,000 seeds, so
100,000 seeds at one commit may find another. 401 seeds, run three times each, gave identical messages.
