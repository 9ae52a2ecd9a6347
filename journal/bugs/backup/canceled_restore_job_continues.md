# A canceled restore job still replaced its shard

Status: fixed

**Found by** an independent test of operations (a model).

**Symptom.** `restore URL --replace --cancel` exited with 0, and seconds later the live shard was switched to the backup. A plain restore created its shard likewise.

**Cause.** The tasks of a failed node run for another 20 to 40 s. One that was still verifying its layers had created no shard that the cancellation could drop.

**Fix.** A task asks the ledger before and after it creates a shard, and before a switch. Either the cancellation finds the shard, or the task finds the cancellation and drops it.

**Test.** `TestTaskOfAFailedCoordinatorDoesNotCompleteACanceledReplacement`.

**Cost.** Two reads of the ledger per restored shard.
