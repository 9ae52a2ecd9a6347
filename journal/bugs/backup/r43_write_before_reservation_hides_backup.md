# A write right after `restore --no-wait` created an empty shard

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** A client that started after the command read no data, and its write kept the shard from being restored.

**Cause.** The command returned once the job was in the ledger, up to a second before the reservations.

**Fix.** `--no-wait` returns only after them. A client that is admitted before the command has returned can still take a name.

**Test.** `TestRestoreLoadsNothingUntilAllNamesAreReserved`.
