# A backup of large values delayed live writes

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** Their latency rose by 65%.

**Cause.** That of [the timeouts](backup_of_large_values_times_out.md).

**Fix.** The same.

**Test.** `TestBackupPacesLargeValues`.

**Cost.** None.
