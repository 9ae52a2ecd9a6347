# Retention deleted a backup whose restore the cluster had accepted

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** A restore that started just after a backup ended as incomplete, and its backup was gone.

**Cause.** Retention read the running jobs long before it deleted.

**Fix.** One write of the ledger exempts the running jobs and records the expired ids, which later jobs refuse.

**Test.** `TestRetentionSurvivesAnIncompleteListingAndRefusesALateRestore`.
