# A delayed node prolongs the reconciliation after an accepted loss

Status: open

**Found by** simulator sweeps (models): seed 9400001626, and six of the 100,000 from 8500000001 at `a0f3118`: 8500007331, 8500046995, 8500052217, 8500080981, 8500083943 and 8500084977.
That sweep had two other failures, [a late creation](../routing/creations_queue_after_catalog_failover.md) and [a refused write](../replication/write_is_refused_beside_stalled_log.md), and no loss or wrong answer.

**Symptom.** After an accepted loss, one node's messages were delayed, in the two traced seeds by up to 0.5 and 0.7 s. A write that would create a shard was still refused after 5 s. Nothing was lost.

**Cause.** The catalog refuses unknown names until every member has checked its shards, which takes that node several round trips.

**Fix.** None. That node cannot be skipped, since it may have the only replica of the name.
Comparing its shards at the leader cut the test from 7.9 s to 4.9 s, but [revived a superseded shard](unstored_notice_revives_superseded_shard.md) and was reverted.

**Test.** `TestFirstWriteAfterAcceptedLossWithDelayedNode` is expected to fail. In its scripted schedule, the write takes 7.9 s with a delay of 0.7 s, and 2.5 s without one.

**Variant.** In seed 714000950 at `1cd023cc`, a node crashed 1.6 s after an accepted loss, and an existing shard had no leader 5 s later. Its errors still advised `node accept-loss`.
The lost node had voted in `}cluster`, in the catalog shard and in that shard, which resume in this order. The catalog shard's election began 2.8 s after `}cluster` served,
because `restoreNotices` waited for its query of the crashed node to time out after 2 s, as a trace shows. The other five nodes had answered. A scripted schedule took at most 3.8 s, so this variant has no test.

**Failed attempts at the variant.** Both ran that seed at that commit, and it still missed the bound.

- The query ended as soon as the cluster counted the node as silent. That comes no sooner than the timeout. In today's code, a crash just after the command cost 3.2 s with and without it.
- The query ended as soon as the leader itself missed the node's heartbeats. The catalog shard's election then began 2.0 s after `}cluster` served instead of 2.8 s, but the three elections in sequence still took too long.
  It would also ignore the notices of a node that is silent for a moment.

**Frequency.** It was the only failure in two sweeps of 20,000 simulator seeds: 5100000360 at `7651476`, and 5200009680 at `246b15e`.

**Later seeds.** All four follow an accepted loss, and reproduce at `39e7e978`. The causes are inferred from the replicas' states, without a trace of messages.

| Seed | Observed | Probable limit |
| --- | --- | --- |
| 7400202478, 7400106394 | The shard does not exist yet, and one node has round trips of 1 to 2 s. Both system shards have leaders 4.7 and 3.2 s before the deadline. | That node's check. |
| 7400112998 | A node pauses 0.5 s after the command. `}cluster` serves 1.5 s later, the catalog shard has a leader 2.3 s after that, and the shard enters its term epoch last. | The variant above. |
| 6900006693 | The shard does not exist yet, and the links of two nodes fail briefly just after the command. `}cluster` serves only 3.3 s after the command. | That election, which leaves 2.1 s for both reconciliations and the creation. |

**Traced seeds.** These ran with a trace of the shard's messages or of each step of the reconciliation, and past the bound. Times count from the end of the faults.
The first five are from `72e1f85f`, and the others from `4dc9f346`. Four share this entry's cause.

| Seed | First write | Trace |
| --- | --- | --- |
| 10200021640 | None in 15 s | Every query of the delayed node [timed out](long_round_trip_blocks_reconciliation.md). |
| 10200061286 | 5.14 s | No node is delayed. `}cluster` has a lease at 1.3 s and is reconciled at 2.5 s, the catalog shard at 3.9 s, and the new shard has a leader at 5.0 s. Each step needs the previous one. |
| 10200097112 | 5.24 s | A voter waits for a node's former id until the operator's command at 3.7 s. Its check, two pre-votes, the vote and the commit then take 1.5 s. |
| 10200006587 | 6.07 s | The pausing leader hands off at 1.0 s, but the third voter ignores that vote request while its promise lasts. The successor wins term 4 with a vote that a pause has delayed. The third voter has just entered term 5, which deposes it, and then loses with its shorter log. The successor wins term 6 at 4.9 s. |
| 10200093656 | 5.42 s | The leader, with a round trip of 1.5 s, hands off. Its release of the third voter arrives after the vote request, so that voter campaigns itself, and wins at 2.7 s. Two rounds of commits then wait for the delayed node, which a voter still lists as a lease holder. |
| 270117001069 | 7.4 s | The catalog shard changes its leader, which requests a second check. The delayed node has a round trip of 1.9 s, and needs one for the notice, one for the records, and one to be asked. |
| 270118001411 | 10.3 s | The same with a round trip of 1.1 s, and two changes of the leader. |
| 270118010789 | None in 15 s | Every read of the notices by the delayed nodes [timed out](long_round_trip_blocks_reconciliation.md). It still misses the bound with that fix. |

**Failed attempt at those seeds.** A new leader continued with its predecessor's request for checks, if it had stored one of the same term epoch. Seed 270118001411 took 5.05 s instead of 10.3 s, so it still failed, and the third seed was unchanged. The first seed took another course, without a late write.
It is also unsafe (reasoned): if `}cluster` has since lost that notice, nodes that never stored it would count as checked. Even one request costs the delayed node three round trips, which exceeds the bound from 1.7 s.

Two more reproduce at `f79bbbda`. In 270110217723, one node is delayed, as above. In 270110202507, which was traced with the leader's attempts, a node gets an empty disk twice within 2 s. The accepted loss names its first id.
The second id had just been admitted, so every attempt waits for it as a silent member. They succeed 7 s later, without a further command. That disk could have held a shard, so it cannot be skipped either.

## The seeds of `d92e077c`

Eight of 120,000 seeds [missed the bound](../../checks-of-d92e077c.md). All were traced with every message and each step of the reconciliation, and all recovered within 10 s.
One was [a leader's late replacement](../replication/pause_hides_delay_of_leader.md), and one [waited for a timer](reconciliation_waits_for_gossip_timer.md). In the other six, a new shard waited for this entry's cause.
Times count from the end of the faults. In the first five, the delayed node is the successor of the lost one.

| Seed | Round trip | First write | Trace | With overlapping queries |
| --- | --- | --- | --- | --- |
| 270119008974 | 1.4 s | 5.99 s | The node's first read of the notices fails, and the second takes two round trips. The leader learns of its check 1.8 s later. | 5.52 s |
| 270120070006 | 2.0 s | 7.12 s | The node has finished its check, but a new leader requests another at 2.5 s, which takes two round trips. | 7.11 s |
| 270120053913 | 1.9 s | 8.24 s | The same at 1.3 s, with a third round trip for the node's records | 8.28 s |
| 270120049512 | 1.9 s | 8.77 s | The node was isolated. Its first read times out after 3 s, and its next starts 0.7 s later. | 8.69 s |
| 270120028584 | 2.0 s | 9.72 s | The node has the notice at 3.3 s and its check at 5.2 s. A query has just missed that, so the leader learns of it at 8.1 s. | 7.61 s |
| 270120027862 | 0.2 s | 5.30 s | Beside a cut link, `}cluster` has a leader at 1.1 s and is reconciled at 2.9 s, the catalog shard at 4.1 s. The creation, the election and the write take 1.2 s. | 5.30 s |

The first two also reproduce at `4e0d720c`, with 7.31 s and 7.12 s. The others take another course there, but batched elections and leases without a planned step change none of these steps.

**Failed attempt.** For the last column, the leader started an attempt every 250 ms without waiting for the previous one. That brings no seed within the bound, and an early attempt could end with an outdated list of members, so it was not kept.

**Not tried.** The leader could send the notices with its query, which saves one or two round trips. With overlapping queries, a delayed node would then cost one round trip, and one more if it has shards.
The pages must come from a read of the reconciled `}cluster`, and not from the leader's own store, which can have lost or collected notices. By the traces, the second and third seeds would still take over 5 s.

The simulator now follows a late shard for 20 s and reports its time, because a miss of 20 ms and [an endless wait](long_round_trip_blocks_reconciliation.md) used to give the same message.

Two later seeds are also new shards that wait for the reconciliation beside a delayed node, by their errors and faults: 270122000974 at `d0a107b8`, and 920000564 with the fixes above, which took 6.3 s. That was the only failure of 5,000 fresh seeds from 920000000.
