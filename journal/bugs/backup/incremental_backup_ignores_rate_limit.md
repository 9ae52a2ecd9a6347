# A scan for changes ignored `--max-rate`

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** With a limit of 2 MB/s, a backup read 32 MB in a second.

**Cause.** Only the returned records were charged.

**Fix.** The records that a backup skips, and the outdated ones of a restore's layers, are charged too.

**Test.** `TestRateLimitCountsSkippedRecords`.
