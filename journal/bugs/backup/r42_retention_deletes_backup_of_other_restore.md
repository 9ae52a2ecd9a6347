# Retention deleted the backup of another cluster's restore

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** The restore failed with "the object does not exist".

**Cause.** Retention knew only the jobs of its own ledger.

**Fix.** A restore in another cluster renews a lease in the destination, which retention respects for 24 hours. A cluster that may only read the destination cannot, and a restore that starts
during the deletion still fails.

**Test.** `TestRetentionKeepsABackupThatAnotherClusterRestores`.
