# Unreachable voters outlive a recovery

Status: partly fixed

**Found by.** The design of recovery (a model), which listed it as a limit.

**Symptom.** After `shard recover`, two old voters behind a partition keep acknowledging writes, which were deleted when the partition ended.
After `catalog recover --force`, a shard that only silent disks know reads as empty.

**Why no complete fix exists.** Two voters that reach only each other receive the same messages whether or not the other side has run a
recovery. They must serve in an ordinary partition, so they serve in both. The recovering side receives the same messages whether they are
destroyed or cut off, and must recover if they are destroyed. A lease from a majority of regions would stop them, but would also stop every
shard whose quorum is in a minority of regions. The same holds for replaced data directories that start again in isolation, if they are a
majority of each other's witnesses. For the catalog, a name that only lost disks knew cannot be told from one that was never used, and refusing both would end
shard creation for good.

**Failed attempt.** That lease was implemented: a node exchanged shard messages only while half of its witnesses responded. The partitioned voters then acknowledged nothing.
But over 30 tests of `internal/node/services` failed, such as `TestRollbackThatOnlyLeaderHasSeen`, most because two voters that reach each other accepted no write.

**What is fixed.** That argument covers less than the product did.

- It needs a total partition, but the commands treated a node as silent if only the `--admin` node did not reach it, or if it answered late.
  `shard recover`, `catalog recover` and `shard drop --force` now refuse while any responding node hears a silent one's heartbeats.
- It does not require deleting the writes. A replica that has applied a write from after the start of its recovery now keeps its data. `status`
  reports it, and it can be [saved or deleted](fenced_replica_becomes_permanent_orphan.md), as can an omitted shard whose name was taken.

The new shard still lacks those writes, and the two sides answer differently during the partition. The workaround is to stop the silent nodes first.

**Test.** `TestFenceIsRefusedWhileAnotherNodeHearsSilentVoters`, `TestRecoveryKeepsReplicasWithWritesAfterFence` and `TestFenceIgnoresFutureTimeOfSource`. Two expected failures show the rest:
`TestKnownBugPartitionedVotersAcknowledgeWritesAfterRecovery` and `TestKnownBugForcedCatalogRecoveryHidesShardOfSilentNodes`.

**Cost.** A recovery must run at a node that reaches every running member. One more field in a shard's settings and in a notice.

**Names in backups.** An independent check (a model) found that the argument holds for the partitioned voters, and for a name of which no record remains, but not for a name that is in a backup.
A recovery of the catalog now reads the manifests of the newest backup in each destination of the ledger, and reserves each name that has no rebuilt record, before the record shard serves.
The first such reservations had no name in their record. An independent check of the fixes for operators (a model) found that the next backup skipped them, counted as complete, and let `--keep` delete the only backup of those shards.
A returning node's evidence replaces a reservation. `TestForcedRecoveryReservesNameThatOnlyBackupHas` and `TestForcedRecoveryReservesNameOfBackup` show it.

An unreadable destination delays the recovery by up to 10 s, and is reported. The name still reads as empty if the ledger is lost too, if the shard is newer than the backup,
and after an accepted loss without a recovery. [Four more gaps](recovery_skips_names_of_backup.md) are fixed.
