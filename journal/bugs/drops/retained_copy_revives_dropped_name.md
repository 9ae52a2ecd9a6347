# A retained copy revived a dropped name

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** A forced catalog recovery omitted a shard, a write took its name, and that shard was dropped. A returning retained copy of the
first shard replaced the tombstone, and `sunkv recover` then served its old records.

**Cause.** A copy stored no incarnation, and `MergeEvidence` took any copy of another id for newer than a drop.

**Fix.** Copies store the incarnation, and are ordered by it as replicas are. A copy from before data format 4 counts only for a name that
never had a shard.

**Test.** `TestMergeEvidenceOrdersCopyAndTombstoneByIncarnation`.

**Cost.** One more field in each chunk and each copy's cursor.
