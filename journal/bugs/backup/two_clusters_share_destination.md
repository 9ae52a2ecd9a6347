# Two clusters backed up to one destination, and one deleted the backup of the other

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** Both first backups were complete, and a restore in the first cluster yielded the second one's data.

**Cause.** Only a summary claimed a destination, and retention ignored cluster ids.

**Fix.** A first backup writes a claim and then lists the claims. The owner is checked again before the commit, and retention stops at another cluster's summary.
The claim of a cluster that never completed a backup blocks others until it is deleted.

**Test.** `TestFirstBackupClaimsItsDestination`.
