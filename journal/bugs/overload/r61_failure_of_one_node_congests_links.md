# The failure of one node congested the links for as long as it was down

Status: fixed

**Found by** [runs on 24 machines](../../cluster-runs.md), and traced by an independent check of congestion (a model) on real processes.

**Symptom.** Each busy node had 2,000 leaders and 1 Mbit/s of each link. After one of frankfurt's two nodes was killed, 18% of that region's reads and half of its writes failed without end, and 11% of its neighbors' writes.

**Cause.** Every shard with users got a cache and a learner on the substitute, during the elections. Their messages delayed revocations, which ended the substitute's node leases. The new subscriptions, grants and elections filled the link again.

**Fix.** Those messages are charged to [a budget per peer](../../message-budget.md), in which caches precede learners. Revocations bypass a backlog, and those of idle shards end no node lease while they are queued.

**Failed attempt.** With caches and learners ranked alike by their reads, 30% of the failed machine's reads were still forwarded after 10 s in `TestMachineReturnsAtPeak`. With caches first, 11% are.

**Test.** `TestSubstitutesLeaveTheLinkToWrites`, `TestRevocationPassesTheReplicationBacklog` and `TestQueuedRevocationOfAnIdleShardEndsNoNodeLease`. On real processes, none of 112,215 requests fails after the first 5 s.

**Cost.** On such links, substitutes get their learners at about 70 a second.
