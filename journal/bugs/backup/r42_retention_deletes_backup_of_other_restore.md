# Retention deleted the backup of another cluster's restore

Status: partly fixed

**Found by** an independent check of backups (a model).

**Symptom.** The restore failed with "the object does not exist".

**Cause.** Retention knew only the jobs of its own ledger.

**Fix.** A restore in another cluster renews a lease in the destination, which retention respects for 24 hours. A restore that [starts during the deletion](retention_misses_late_lease.md) is covered too.

**Still open.** A cluster that may only read the destination has no lease, and its nodes log that. Its restore then names the missing objects, and leaves those shards reserved. It never loads wrong data.

**Why no fix exists.** The two clusters share only the store, and a read changes nothing that the deleting cluster can observe. Its runs with and without that restore are thus equal, and it must delete in one of them.
A delay of the deletion only moves the limit, because a restore can take any time. Refusing a restore without a lease would fail all such restores, including those whose original cluster no longer exists.

**Test.** `TestRetentionKeepsABackupThatAnotherClusterRestores`. `TestRetentionKeepsABackupThatAReadOnlyClusterRestores` is expected to fail.
