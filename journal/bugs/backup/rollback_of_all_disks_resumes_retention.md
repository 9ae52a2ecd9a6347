# A rollback of all disks resumed a canceled retention

Status: fixed

**Found by** the project's own review of [the same bug of restores](rollback_of_all_disks_resumes_restore.md) (a model).

**Symptom.** The snapshots had a schedule or a running backup with `--keep`, which the operator then deleted or canceled to preserve an old backup. After the rollback, retention deleted that backup.

**Cause.** Retention recognized a rollback only by a later backup in the destination.

**Fix.** The schedule and each backup with `--keep` store the memory ids of the catalog's voters. They delete only while one of those voters has had no cold boot.
The coordinator suspends the schedule's `--keep` as soon as all of them answer with other ids. This needs cluster version 6.

**Cost.** After a simultaneous reboot of all the catalog's voters, the operator must set the schedule again, and backups accumulate until then. While a schedule has `--keep`, the coordinator sends each voter one query per second.

**Test.** `TestRollbackWithoutALaterBackupSuspendsRetention`, `TestBackupThatARollbackResumesDeletesNothing` and `TestRestoreSurvivesARollingReboot`.
