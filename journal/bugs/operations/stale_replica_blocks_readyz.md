# A returning replica never learned of its removal

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A node returned after its replica had been repaired away and its two former peers had been replaced. The replica stayed without a leader, kept
`/readyz` at 503 on every restarted node, and kept its data in a region that a restriction excluded.

**Cause.** A replica asked only the members of its own stored configuration.

**Fix.** After 8 to 16 s without a leader, the node resolves the shard's name. If that yields the same shard id, it asks the leader for its replica id, and
sends the usual inquiry there. Only the reply decides about a removal, by the existing rules for generations and term epochs. The records stay as a retained
copy.

**Test.** `TestReturningReplicaLearnsOfRemovalAfterItsPeersWereReplaced`, for a voter and a learner.
Of the 20,000 simulator seeds from 1731160001, at `ab5ed5f`, none showed a loss or a wrong answer. Eight missed the recovery bound, which is the rate of ["A first write took over 5 s"](../routing/first_write_exceeds_bound.md), and six of those also fail without this change.

**Cost.** Up to 32 concurrent searches on a node with leaderless replicas. They clear about 50 stale replicas a second (reasoned). A failed search no longer
counts toward `requests_timing_out`.
