# A rollback of all disks resumed a canceled restore

Status: fixed

**Found by** the project's own analysis of [the same bug after a recovery](catalog_recovery_resumes_canceled_replacement.md).

**Symptom.** The snapshots were taken during a `restore --replace`, which was then canceled. Seconds after the rollback, the live shard went back to its backup without a command.

**Cause.** The ledger is rolled back with the disks, and nothing in the cluster tells that from a reboot of all machines.

**Fix.** A restore stores the memory ids of the catalog's voters. A new coordinator continues it only if one of them has had no cold boot since. This needs cluster version 6.

**Rejected.** A record of the job's end in the destination. A restore may have only read access, and a cancellation must work while the store is down.

**Cost.** After a simultaneous reboot of all the catalog's voters, the operator must run the restore again. It keeps its reservations and its finished shards.
Restarts of all processes and rolling reboots do not end it.

**Test.** `TestRollbackOfAllDisksDoesNotResumeACanceledReplacement` and `TestRestoreSurvivesARollingReboot`.
