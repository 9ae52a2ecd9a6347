# A backup omitted the hints of a lost node

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** It warned that it had taken them from the previous backup, and a restore had half of the hints.

**Cause.** It kept a hint only if the present owner of its slot was silent, and a lost node owns no slot.

**Fix.** Each saved hint names its node.

**Test.** `TestBackupKeepsTheHintsOfALostNode`.
