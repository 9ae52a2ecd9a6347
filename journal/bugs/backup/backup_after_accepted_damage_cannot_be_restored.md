# After `shard check --keep`, no backup of the shard restored

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** Each was complete, and failed with "the records have 66 bytes, expected 99".

**Cause.** The header had the state's size, which accepted damage does not correct.

**Fix.** A backup of such a shard counts its size first, so each one scans it. A full layer that differs from its header fails.
An export for a file counts 16 MiB per pull, and sends empty chunks until it has the header.

**Failed attempt.** The export first counted within one pull, and so only up to 256 MiB. The file of a larger shard still failed.

**Test.** `TestBackupAfterAnAcceptedLostRecordIsValid` and `TestBackupOfALargeShardAfterAnAcceptedLostRecordIsValid`.
