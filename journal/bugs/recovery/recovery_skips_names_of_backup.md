# A recovery left a backed-up shard's name unreserved

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** A shard that only a backup still had read as empty after `sunkv recover`, a write took its name, and the restore then failed. That happened without `--force`, if the name had once had a dropped shard, or if a full backup had failed to list the lost part of the catalog since.

**Cause.** Only a forced recovery read the backups, although empty nodes that replace the silent ones give up their disks too. And any record counted as knowledge of the name, including the permanent one of an earlier drop. And only the newest backup was read, whose failed partitions have no manifest.

**Fix.** Every recovery of the catalog reads the backups. It reserves a name without a shard, unless the saved shard's own id is known to be dropped. The reservation keeps the saved allowed regions, for the name's next shard.
A partition that the newest backup has not listed is taken from the newest earlier one that has, or else reported.

**Restored clusters.** The same check lost half of a cluster that was restored from another's backup, before its own first one. Only backup jobs named a source, so its shards read as empty.
Without a backup of its own, a recovery now reserves the names that the ledger's restores have selected. It skips a name that was dropped after its restore began, and needlessly includes those of a canceled restore.
An independent check of that fix (a model) found that its first version reserved the dropped names, and none at all after any cancellation. `TestRestoredShardsAreListedByOwnPartitions` and `TestRecoveryReservesNoRestoredNameThatWasDroppedSince` cover both.

**Test.** `TestUnforcedRecoveryReservesNameOfBackup` and `TestRecoveryReservesNameWhoseEarlierShardWasDropped` fail without the fix. `TestUnlistedPartitionIsTakenFromEarlierBackup` checks the choice of backups, and the finder's script for that case passes on real processes.

**Cost.** An unreadable destination now also delays an unforced recovery, by up to 10 s. A name whose saved shard was recovered under a new id, and then dropped, is reserved needlessly until `shard drop`.
