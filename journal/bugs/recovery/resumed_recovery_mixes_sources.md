# A resumed load mixed a quarantined and an intact replica

Status: fixed

**Found by** a review of the fixes (a model), and by an independent check of the operator's tools (a model) on real processes.

**Symptom.** A recovery from a quarantined replica was interrupted, and repeated from an intact one. The shard then served a deleted key that only the first had.
Likewise, `restore` of an intact backup reported a shard as complete that held the records of the damaged one.

**Cause.** Both replicas have the same index and term, and so had the same origin.

**Fix.** The origin of an archive or a quarantined replica includes its id. A recovery therefore replaces the unfinished successor, and a restore is refused.

**Test.** `TestRecoveryContinuesNoLoadFromQuarantinedReplica` and `TestRestoreDistinguishesBackupOfQuarantinedReplica` failed before the fix.

**Cost.** One more field in such a backup's header, which earlier releases ignore.
