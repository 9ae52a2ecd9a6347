# `restore --as` made a concurrent backup incomplete

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** The backup gave up on the reserved name at once, whatever its retry timeout.

**Cause.** A reservation was a permanent error.

**Fix.** It is retried while a restore runs.

**Test.** `TestBackupWaitsForANameThatARestoreHasReserved`.
