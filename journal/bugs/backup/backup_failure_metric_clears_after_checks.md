# `sunkv_backup_failed` returned to 0 without a successful backup

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** Nine checks after a failed backup ended its alert.

**Cause.** The ledger kept the last eight ended jobs of any kind.

**Fix.** It also keeps the last ended backup.

**Test.** `TestRetentionKeepsTheLastRestorableBackup`.
