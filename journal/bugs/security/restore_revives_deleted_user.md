# A restore brought back a cluster's last deleted user

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The only named user was deleted. After `restore URL` it logged in with its old password again.

**Cause.** A restore took a cluster without users for a new one.

**Fix.** It restores no user into the backup's own cluster, or into one that has restored users before, and warns of each missing one.

**Failed attempt.** The first fix required that the users had never been changed. An independent check of the fixes for operators (a model) found that an `ACL DELUSER` in a new cluster then blocked their restore for good.

**Second fix.** That check also saw a cluster that had restored another's users under `44e360f7` bring a deleted one back. A restore now records its users before `upgrade finalize` too.
Until then, a cluster that has ever changed its users also counts as restored if its ledger has a restore of all shards without an error, or is so full that it may have evicted one.

**Cost.** Such a cluster gets no users from a backup even if it has never had those. The job warns of each.

**Test.** `TestIncrementalBackupsRestoreEachState`, `TestUsersAreRestoredBeforeTheShards` and `TestRestoreCompletesIfItsCoordinatorLacksTheKey`.
`TestRestoreKeepsAUserDeletedThatVersion5Restored` failed before the second fix.
