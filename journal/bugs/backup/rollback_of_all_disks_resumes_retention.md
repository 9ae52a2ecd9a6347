# A rollback of all disks resumed a canceled retention

Status: partly fixed

**Found by** the project's own review of [the same bug of restores](rollback_of_all_disks_resumes_restore.md) (a model).

**Symptom.** The snapshots had a schedule or a running backup with `--keep`, which the operator then deleted or canceled to preserve an old backup. After the rollback, retention deleted that backup.

**Cause.** Retention recognized a rollback only by a later backup in the destination.

**Fix.** The schedule and each backup with `--keep` store the memory ids of the catalog's voters. They delete only while one of those voters has had no cold boot.
The coordinator suspends the schedule's `--keep` as soon as all of them answer with other ids.

**Regression.** An independent check of the fix (a model) rolled back to `44e360f7` with rolling reboots, and the next upgrade suspended `--keep` for the outdated ids. `ddc51136` clears them once a node reports version 5. Later releases cannot be rolled back that far.

**Still open.** `44e360f7` stores no memory ids, so a snapshot from while any node ran it still brings back its schedule. No fix exists: a rollback of all disks to that snapshot equals the upgrade of a cluster
whose machines have rebooted, and which must keep its schedule. A later backup in the destination still reveals the rollback.

**Cost.** After a simultaneous reboot of all the catalog's voters, the operator must set the schedule again, and backups accumulate until then. While a schedule has `--keep`, the coordinator sends each voter one query per second.

**Test.** `TestRollbackWithoutALaterBackupSuspendsRetention`, `TestBackupThatARollbackResumesDeletesNothing` and `TestRestoreSurvivesARollingReboot`.
`TestRollbackToVersion5SuspendsRetention` is expected to fail.
