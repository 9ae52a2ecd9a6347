# A catalog recovery deleted the schedule of backups silently

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** After the loss of the cluster shard, backups stopped without a message or an alert.

**Cause.** The schedule is only in that shard, and the alert for overdue backups needs a schedule.

**Fix.** The plan of a recovery lists the jobs and the schedule that remain, and `backup status` and `SunkvBackupScheduleUnconfirmed` report it until an operator sets or deletes the schedule.
The schedule itself is still lost if no copy of the cluster shard has it.

**Test.** `TestCatalogRecoveryEndsJobsAndSuspendsRetention`, and the tests of the alerts.
