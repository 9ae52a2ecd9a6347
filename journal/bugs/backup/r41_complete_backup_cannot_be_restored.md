# Retention deleted the last restorable backup in favor of damaged ones

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** After one flipped bit in a full layer, later backups extended it, and `--keep` deleted the intact one.

**Cause.** A backup compared only the sizes of earlier layers, and a failed check had no effect.

**Fix.** Retention verifies the newest complete backup before it deletes one, and any check makes the next backup save its damaged shards in full. Each deletion therefore reads a whole backup.
A backup that deletes nothing still does not read its earlier layers.

**Test.** `TestRetentionKeepsTheLastRestorableBackup`.
