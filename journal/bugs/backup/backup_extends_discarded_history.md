# A backup extended a history that a rollback had discarded

Status: fixed

**Found by** an independent test of operations (a model).

**Symptom.** After all disks were restored from snapshots, the next backup was reported as complete, and neither it nor any later one restored. `--keep` then deleted the good ones.

**Cause.** The shard had its old id and epochs, and had passed the base's index again. The backup saved only the changes after that index, on top of records that the shard never had.

**Fix.** The ledger lists the committed backups, and is rolled back with the disks. A base that it lacks gives a full backup. The ledger also counts the valid shards of a checkpoint,
for a snapshot that was taken during a job.

**Test.** `TestBackupAfterARollbackOfAllDisksRestores` and `TestBackupThatARollbackResumesOmitsTheDiscardedHistory`. Neither takes its snapshot between two checkpoints of one attempt.
