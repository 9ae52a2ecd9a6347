# After `shard check --keep`, no backup of the shard restored

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** Each was complete, and failed with "the records have 66 bytes, expected 99".

**Cause.** The header had the state's size, which accepted damage does not correct.

**Fix.** A backup of such a shard counts its size first, so each one scans it. A full layer that differs from its header fails.
A backup to a file counts only shards of up to 256 MiB, and still fails for a larger one whose size has changed.

**Test.** `TestBackupAfterAnAcceptedLostRecordIsValid`.
