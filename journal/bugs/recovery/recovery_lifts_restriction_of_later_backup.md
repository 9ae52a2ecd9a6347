# A recovery lifted a restriction that a later backup had

Status: fixed

**Found by** an independent check of recoveries (a model), on real processes.

**Symptom.** While one voter was down, its shard was restricted and backed up, and got no write. After the loss of the other disks, `sunkv recover` allowed all regions.

**Cause.** A later backup with the source's record sum was discarded before its regions were compared.

**Fix.** They are compared first, so the recovery is refused until `--regions` chooses them. `TestRecoveryIsRefusedForALaterBackupThatItCannotUse` has the case. `--ignore-backups` still ignores a backup's regions too.
