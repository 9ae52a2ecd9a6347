# Damage in an archive or in the leader stopped a shard with intact replicas

Status: fixed

**Found by** a review of the project's records (a model), and reproduced in virtual time.

**Symptom.** The archive of a replaced voter changed after it was written, or the leader lost a record. The comparison of the two then quarantined all replicas until `shard check --keep`.

**Cause.** Every difference counted as a conflict, although a record sum could show which side was wrong.

**Fix.** After a difference, the archive is scanned and the shard is checked. Damage in the archive [explains its own difference](damaged_archive_hides_conflict.md). A damaged leader is rebuilt alone, and the comparison is repeated.

**Cost** (reasoned). A real conflict stops the shard two scans later, at 128 MiB/s each. If both sides match their sums, one has applied an entry wrongly, and no rule can tell which. That still needs an operator, as do replicas without a majority.

**Test.** Both cases of `TestProvenDamageExplainsTheConflictOfAnArchive` failed before the fix.
