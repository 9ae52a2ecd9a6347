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

Five seeds reproduce at `72e1f85f`. Their causes are inferred from the faults, the clients' errors and the replicas' states.

| Seed | Observed | Probable limit |
| --- | --- | --- |
| 10200021640 | The shard does not exist yet, one node is delayed, and the catalog is still being checked. | That node's check. |
| 10200061286 | A node pauses and another's link fails just after an accepted loss. The shard's first replicas start 4.9 s after those faults end. | The reconciliations and the creation, in sequence. |
| 10200097112 | A node's log stalls. The shard has a voter on that node's former id, whose loss is accepted only 3.7 s later. Its leader is elected 1.2 s after that. | The wait for that command. |
| 10200006587 | Two nodes pause repeatedly, and the shard passes through four terms. | Repeated elections, with no accepted loss among the last faults. |
| 10200093656 | One node is delayed. The shard has two elections, and a lease 2 s before the deadline, but the write's reply is late. | That delay. |

Two more reproduce at `f79bbbda`. In 270110217723, one node is delayed, as above. In 270110202507, which was traced with the leader's attempts, a node gets an empty disk twice within 2 s. The accepted loss names its first id.
The second id had just been admitted, so every attempt waits for it as a silent member. They succeed 7 s later, without a further command. That disk could have held a shard, so it cannot be skipped either.
