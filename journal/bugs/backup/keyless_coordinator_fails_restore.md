# A restore failed if its coordinator lacked the key

Status: fixed

**Found by** one failure of `TestRestoreLoadsNothingUntilAllNamesAreReserved` at a load average above 200.

**Symptom.** With one node that lacks the backup key, a restore or a check failed with "all shards were processed, but not the hints and users", if that node led the cluster shard.
A shard failed too if its task went to that node, as it does for its home region or after two transient errors.

**Cause.** Only the tasks of partitions tried another node after a configuration error. The coordinator read the hints and users itself, and a shard's error counted as permanent.

**Fix.** After a configuration error, the coordinator gives the hints and users to another node as a task, which needs cluster version 6. A shard's task tries each of its allowed regions.

**Test.** `TestRestoreCompletesIfItsCoordinatorLacksTheKey`.
