# A restore job brought back a dropped shard

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** A shard that was dropped after its restore returned when a node restarted during the same job.

**Cause.** Each attempt of a partition reserved and loaded all its names again.

**Fix.** Only the first phase reserves, and a load needs that reservation. A checkpoint in the ledger keeps a later attempt from touching complete shards and their pins.
If the checkpoint lacks a dropped shard, the job names it and is incomplete.

**The same with a file.** An independent check of the operator's tools (a model) dropped a reserved name during `restore FILE`, which then created that shard. Its uploads now need the reservation too.
`TestRestoreOfAFileLeavesADroppedShardAlone` failed before.

**Test.** `TestResumedRestoreLeavesADroppedShardAlone` and `TestRestoreOfAJobNeedsItsReservation`.
