# An outdated check quarantined a repaired shard

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** Seconds after `shard check --keep` had repaired a shard, a background check quarantined all its voters, and writes failed for 57 s.

**Cause.** The slow check combined checksums from before the rebuilds with the quarantine after them, and the leader applied a verdict of any age.

**Fix.** A pass starts again if the [count of quarantine changes](../replication/rejected_replica_returns_as_reader.md) differs between its ranges. The leader applies a verdict only at the count that its pass saw.

**Test.** `TestCheckThatSpansRepairQuarantinesNoReplica` failed before the fix.

**Cost.** A check that overlaps another's repair reads the shard again.
