# `restore --cancel` left most names unavailable

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** After an interrupted restore it exited with 0, while up to 300 of 300 names refused requests.

**Cause.** It released only the names that had no shard yet.

**Fix.** It also drops each shard that is loading from this file. The shard's leader checks the phase in the same step, so a shard that a concurrent restore has
completed stays. A shard that loads from another source fails the command.

**Test.** `TestCancelDropsOnlyAnUnfinishedShardOfTheSameBackup`.

**Failed attempt.** That alone left 180 of 300 names unavailable: the interrupted creations were still in flight, and retried after the release. A creation now ends
when its reservation is released (`TestReleaseOfANameEndsItsCreationInFlight`).

**Cost.** A cancellation asks the catalog about every name.
