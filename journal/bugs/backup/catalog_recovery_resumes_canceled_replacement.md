# A catalog recovery resumed a canceled replacement

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** Seconds after `sunkv recover`, an intact shard went back to its backup without a command.

**Cause.** The surviving voter had missed the cancellation, and the rebuilt ledger had the job as running.

**Fix.** A recovery or an accepted loss of the cluster shard ends all jobs. A [rollback of all disks](rollback_of_all_disks_resumes_restore.md) has its own rule.

**Test.** `TestCatalogRecoveryEndsJobsAndSuspendsRetention`. `TestAcceptedLossOfACancellationDoesNotResumeItsJob` loses a cancellation through a rolled-back disk and `node accept-loss`.
The job does not resume. Without the rule, it was still running after 60 s, and the test failed.
