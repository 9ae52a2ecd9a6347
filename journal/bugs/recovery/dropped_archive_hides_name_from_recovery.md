# After an undo or a restore, a recovery left a backed-up shard's name unreserved

Status: fixed

**Found by** an independent check of the operator's procedures (a model), on real processes.

**Symptom.** An operator ran `restore --replace` and dropped the archive, or dropped a shard and restored it. Before the next backup, the shard's voters and its part of the catalog were lost.
After `sunkv recover --force`, 14 of 24 such shards read as empty, and a write then blocked their restore.

**Cause.** The recovery [reserves the names of the newest backup](recovery_skips_names_of_backup.md), unless the saved shard's id was dropped. In both procedures that id is dropped while the name has another shard.

**Fix.** The drop of an archive frees no name, unless the name itself was dropped later. The recovery also reads the backups of the ledger's restores that began after the newest backup, and reserves their names unless those were dropped after that start.

**Failed attempt.** With only that, the finder's script still left 9 names empty, because the ledger keeps the last 8 jobs. It now records the start of the last restore that it has evicted. If that follows the backup, an earlier drop frees no name.
A first version assumed that of any evicted job. An independent check of it (a model) got 8 of 12 dropped names reserved after nine `restore --check`. No release had that bug.

The same check noted, from the code, that 8 later jobs also made a restored cluster forget its source. The ledger now keeps the last restore of all shards until a backup is complete.
`TestLedgerKeepsRestoreOfAllShardsUntilABackupIsComplete` fails without that.

**Regions.** A restore inherits the restriction of the name's dropped shard. An independent check (a model) found that the reservation lost it after a second drop and restore, so that the next restore used an excluded region.
The reservation of a restored shard now has the regions that both allow, if those are three or more. `TestReservationOfRestoredShardKeepsTheNarrowerRegions` fails without that.
With fewer, it has the dropped shard's regions if that was the saved one, and otherwise the restored ones. A later `shard restrict` overrides both. By the code, the former misses a restore with `--regions` of other regions, which the operator must pass again.
An audit of that fix (a model) found that an outdated notice of the saved id overrode both, if a shard's recovery had changed the id before the drop. A restored shard now ignores its notices from before the last drop of its name.
`TestRecoveryOrdersARestrictionAndTheDropOfAnotherShardID` failed before.

**Test.** `TestDropOfArchiveFreesNoName` and `TestRecoveryReservesNameThatWasRestoredAfterItsDrop` fail without the fix. `TestRestoresAfterNewestBackupAreListed` and `TestLedgerRecordsOnlyEvictedRestoresUnderSavedNames` check the choice of restores. The finder's script passes for both procedures.

**Cost.** A name whose successor was dropped before its archive is reserved needlessly, until `shard drop`. So is one whose drop was followed by a restore of another shard, 8 further jobs and no backup.

**Limit.** A restore from a backup file leaves no trace in the cluster shard. Until its first backup, such a shard is [like any new one](unreachable_voters_outlive_recovery.md).
