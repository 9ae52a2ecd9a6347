# The schedule of a cloned cluster writes the newest backup of the original's destination

Status: partly fixed

**Found by** the project's own test of a [lead](../../unreproduced-leads.md) from an independent check of backups (a model).

**Symptom.** A clone of all disks ran beside the original, with access to its destination. `restore` without `--backup` then gave the original a value from before the clone, although its own last backup had a later one.

**Not reproduced.** The lead expected the clone's `--keep` to delete the original's backups. The clone suspends it, as after a [rollback of all disks](rollback_of_all_disks_resumes_retention.md).
With both signs of a rollback ignored, the clone deleted the original's last backup, and the test failed.

**Cause.** The disks hold the cluster id and the schedule, and a suspension removes only `--keep`.

**The clone cannot be stopped** while a schedule survives a reboot of all machines. Until the original's next backup, the clone has the same disks, empty shared memory and destination as the original would have after a power loss.
A rule that stopped the clone's backups would also stop those of that cluster, until an operator acts. For the same reason, a restore cannot skip them: it would silently lose all writes since the power loss.

**Fix.** From version 7 on, a summary says whether its backup is unconfirmed. A restore or its cancellation without `--backup` refuses such a newest backup, and names the newest confirmed one and the later ones. A check still reads it.
A backup is unconfirmed if the schedule had a warning at its start, or if no voter of the cluster shard still has the memory id of the job when it commits. The first also covers a clone of some disks after `recover`.
The second covers a resumed job, and the first scheduled one, which can start before the warning. Every schedule and backup therefore stores memory ids now, and not only those with `--keep`.

**Cost.** After a power loss, or a loss that suspends retention, a restore needs `--backup` until the schedule is set again. The alert now also fires for a schedule without `--keep`, which queries the voters once a second.

**Still open.** Nothing marks the backups from before `upgrade finalize`, those of a clone whose shared memory was cloned too and that no VMClock device reports, or those that an operator starts in the clone.

**Other features.** The mark is one field of the summary, which names no shard, so restrictions, permissions and budgets cannot matter. A rolling reboot keeps the memory ids current, as for a restore.

**Test.** `TestCloneOfAllDisksDeletesNoBackupOfTheOriginal` and `TestBackupsAfterAPowerLossAreRestoredOnlyByIDUntilTheScheduleIsSetAgain` fail without the refusal.
`TestBackupThatARollbackResumesOmitsTheDiscardedHistory` fails without the comparison of memory ids.
