# `restore --as` made a concurrent backup incomplete

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** The backup gave up on the reserved name at once, whatever its retry timeout.

**Cause.** A reservation was a permanent error.

**Fix.** It is retried for the retry timeout.

**Failed attempt.** The first fix retried it only while a restore job ran. An independent check of the operator's tools (a model) showed the same with a restore from a file, which has no job.

**Files.** A backup to a file still exited with 1 at once. It now saves the other shards, and then repeats the reserved and the incomplete ones for `--retry-timeout`.

**Cost.** While a name stays reserved, each backup takes its retry timeout before it ends as incomplete.

**Test.** `TestBackupWaitsForANameThatARestoreHasReserved`. `TestBackupWaitsForANameThatTheRestoreOfAFileHasReserved` failed with the first fix.
`TestBackupToAFileWaitsForANameThatARestoreHasReserved` fails without the repetition.
