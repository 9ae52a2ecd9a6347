# A delayed node prolongs the reconciliation after an accepted loss

Status: partly fixed

**Found by** simulator sweeps (models): seed 9400001626, and six of the 100,000 from 8500000001 at `a0f3118`: 8500007331, 8500046995, 8500052217, 8500080981, 8500083943 and 8500084977.
That sweep had two other failures, [a late creation](../routing/creations_queue_after_catalog_failover.md) and [a refused write](../replication/write_is_refused_beside_stalled_log.md), and no loss or wrong answer.

**Symptom.** After an accepted loss, one node's messages were delayed, in the two traced seeds by up to 0.5 and 0.7 s. A write that would create a shard was still refused after 5 s. Nothing was lost.

**Cause.** The catalog refuses unknown names until every member has checked its shards, which takes that node several round trips.

**Fix.** That node cannot be skipped, since it may have the only replica of the name. But its own check needed at least three round trips: for the query, the notice and its records.
Its first reply now lists its shards, and the leader counts it as checked if the record of each names that shard as existing.

**Test.** `TestFirstWriteAfterAcceptedLossWithDelayedNode` failed before the fix. With a delay of 0.7 s, its write takes 4.9 s instead of 7.9 s. Without a delay, it took 2.5 s.

**Still open.** A node with over 256 shards of one catalog shard, or with a missing record, needs its own check. `}cluster` and then the catalog shard each wait for one round trip,
which is too long if that takes about 2 s, as in seed 6400025382 at `cfc591dd`.

**Cost** (reasoned). Each node scans its replicas once more per reconciled catalog shard.

**Variant.** In seed 714000950 at `1cd023cc`, a node crashed 1.6 s after an accepted loss, and an existing shard had no leader 5 s later. Its errors still advised `node accept-loss`.
The lost node had voted in `}cluster`, in the catalog shard and in that shard, which resume in this order. The catalog shard's election began 2.8 s after `}cluster` served,
probably because `restoreNotices` waited 2 s for the crashed node. A scripted schedule took at most 3.8 s, so this variant has no test.

**Frequency.** It was the only failure in two sweeps of 20,000 simulator seeds: 5100000360 at `7651476`, and 5200009680 at `246b15e`.
