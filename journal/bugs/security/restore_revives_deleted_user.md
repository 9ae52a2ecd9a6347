# A restore brought back a cluster's last deleted user

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The only named user was deleted. After `restore URL` it logged in with its old password again.

**Cause.** A restore took a cluster without users for a new one.

**Fix.** It restores no user into the backup's own cluster, or into one that has restored users before, and warns of each missing one.

**Failed attempt.** The first fix required that the users had never been changed. An independent check (a model) found that an `ACL DELUSER` in a new cluster then blocked their restore for good.

**Test.** `TestIncrementalBackupsRestoreEachState`, `TestUsersAreRestoredBeforeTheShards` and `TestRestoreCompletesIfItsCoordinatorLacksTheKey`.
