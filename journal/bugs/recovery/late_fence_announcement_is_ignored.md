# A late fence announcement had no effect

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** [Replaced nodes](restarted_voters_serve_recovered_shard.md) started behind a partition of 3 s. Long after it had ended, they still served the
recovered shard.

**Cause.** A missed fence held back only the replicas that had not started yet.

**Fix.** A node that cannot read an announced fence within 3 s stops all its replicas, except that of the cluster shard from which it would read. Until then it
behaves as [behind the partition](unreachable_voters_outlive_recovery.md).

**Test.** `TestReplacedNodesStopServingAfterPartition`.

**Cost.** Such a replaced node must be restarted before it can complete any shard's quorum again.
