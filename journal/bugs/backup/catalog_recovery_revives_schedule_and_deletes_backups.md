# A catalog recovery brought back a deleted schedule, which deleted all backups

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** A schedule with `--keep 1` returned with the snapshots of the catalog, saved the rolled-back data, and deleted every backup with the lost writes.

**Cause.** Retention trusted the ledger, and knew nothing of losses.

**Fix.** The schedule loses its `--keep` after a recovery of the cluster shard, an accepted loss, a forced notice, a new term epoch of a shard, or a summary that the ledger lacks. An alert fires until an operator
sets it again. A new command with `--keep` counts as that.

**Test.** `TestCatalogRecoveryEndsJobsAndSuspendsRetention`, `TestScheduleOfRolledBackDisksDeletesNothingUntilItIsSetAgain`, `TestAcceptedLossSuspendsRetention` and `TestForcedDropSuspendsRetention`.
