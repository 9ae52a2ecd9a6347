# A job ran again after a catalog recovery, and overwrote its complete backup

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** After `sunkv recover` and the forced drop of a lost shard, the only backup with that shard was replaced by one without it.

**Cause.** The rebuilt cluster shard had an old ledger, in which the job still ran. Writing a summary replaced any existing one.

**Fix.** The ledger records the cluster shard's incarnation and term epoch, and the first write in another one ends all jobs. A summary is never overwritten, which also covers
a rollback of all disks. Each write of the ledger costs one more barrier.

**Test.** `TestCatalogRecoveryEndsJobsAndSuspendsRetention` and `TestJobOfRolledBackDisksDoesNotOverwriteItsBackup`.
