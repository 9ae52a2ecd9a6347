# The schedule of a cloned cluster writes the newest backup of the original's destination

Status: open

**Found by** the project's own test of a [lead](../../unreproduced-leads.md) from an independent check of backups (a model).

**Symptom.** A clone of all disks ran beside the original, with access to its destination. `restore` without `--backup` then gave the original a value from before the clone, although its own last backup had a later one.

**Not reproduced.** The lead expected the clone's `--keep` to delete the original's backups. The clone suspends it, as after a [rollback of all disks](rollback_of_all_disks_resumes_retention.md).
With both signs of a rollback ignored, the clone deleted the original's last backup, and the test failed.

**Cause.** The disks hold the cluster id and the schedule, and a suspension removes only `--keep`.

**No fix exists** while a schedule survives a reboot of all machines. Until the original's next backup, the clone has the same disks, empty shared memory and destination as the original would have after a power loss.
A rule that stopped the clone's backups would also stop those of that cluster, until an operator acts. The original's next backup is again the newest, so the two alternate.

**Test.** `TestCloneOfAllDisksDeletesNoBackupOfTheOriginal` requires the original's backup to restore by its id. Its last step, the restore of the newest backup, is expected to fail.
