# A restore brought back a cluster's last deleted user

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The only named user was deleted. After `restore URL` it logged in with its old password again.

**Cause.** A restore took a cluster without users for a new one.

**Fix.** It restores users only if the cluster's users have never been changed, and otherwise warns of each missing one.

**Test.** `TestIncrementalBackupsRestoreEachState` and `TestRestoreCompletesIfItsCoordinatorLacksTheKey`.
