# A restore brought back a cluster's last deleted user

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The only named user was deleted. After `restore URL` it logged in with its old password again.

**Cause.** A restore took a cluster without users for a new one.

**Fix.** It restores no user into the backup's own cluster, or into one that has restored users before, and warns of each missing one.

**Failed attempt.** The first fix required that the users had never been changed. An independent check of the fixes for operators (a model) found that an `ACL DELUSER` in a new cluster then blocked their restore for good.

**Limit.** A restore of users is recorded only from version 6 on. That check saw a cluster that had restored another's users under `44e360f7` bring a deleted one back. No test shows that.

**Test.** `TestIncrementalBackupsRestoreEachState`, `TestUsersAreRestoredBeforeTheShards` and `TestRestoreCompletesIfItsCoordinatorLacksTheKey`.
