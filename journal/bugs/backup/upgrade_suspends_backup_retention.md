# The upgrade ended jobs and suspended retention for a loss that was long past

Status: fixed

**Found by** an independent check of the fixes of backups (a model).

**Symptom.** In a cluster of 44e360f7 that had ever had a recovery or a forced drop, the first new coordinator removed `--keep`, and could end the running jobs. This was never released.

**Cause.** It read the missing incarnation, term epoch and notice sequence as 0.

**Fix.** It adopts the present values for a ledger and a job of version 5. It does not after finalizing, or after a catalog recovery by a later binary, which leaves a record.

**Test.** `TestUpgradeKeepsTheRetentionOfAnEarlierSchedule`.
