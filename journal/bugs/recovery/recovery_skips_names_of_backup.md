# A recovery left a backed-up shard's name unreserved

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** A shard that only a backup still had read as empty after `sunkv recover`, a write took its name, and the restore then failed. That happened without `--force`, or if the name had once had a dropped shard.

**Cause.** Only a forced recovery read the backups, although empty nodes that replace the silent ones give up their disks too. And any record counted as knowledge of the name, including the permanent one of an earlier drop.

**Fix.** Every recovery of the catalog reads the backups. It reserves a name without a shard, unless the saved shard's own id is known to be dropped. The reservation keeps the saved allowed regions, for the name's next shard.

**Test.** `TestUnforcedRecoveryReservesNameOfBackup` and `TestRecoveryReservesNameWhoseEarlierShardWasDropped` fail without the fix.

**Cost.** An unreadable destination now also delays an unforced recovery, by up to 10 s. A name whose saved shard was recovered under a new id, and then dropped, is reserved needlessly until `shard drop`.
