# No backup started while `--keep` verified one

Status: fixed

**Found by** a review of the [verification before each deletion](r41_complete_backup_cannot_be_restored.md) (a model).

**Symptom.** The verification reads a whole backup, which can take many intervals of a schedule. The writes of that time had no backup, and a command was refused.

**Cause.** The verification is the last phase of a job, and only one backup could run.

**Fix.** A backup that has been in that phase for 10 s blocks no other. A later one that finds it still running deletes and moves nothing. This needs cluster version 6.

**Cost.** The destination exceeds `--keep` meanwhile, and the later backups have a warning.

**Later change.** Each backup now [reads the layers that it reuses](r41_complete_backup_cannot_be_restored.md) before its commit, and no other starts during that first read.

**Test.** `TestBackupStartsWhileAnEarlierOneVerifies`.
