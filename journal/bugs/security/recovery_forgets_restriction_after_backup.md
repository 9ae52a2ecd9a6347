# A recovery and a restore undid a restriction that followed the newest backup

Status: partly fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** Shards were restricted after the newest backup, and then lost their voters and their catalog records. After `recover --force`, their restore was complete, with replicas in an excluded region.

**Cause.** The recovery reserved each name with the regions in the backup, although the cluster shard still had the notice of the later restriction.

**Fix.** The reservation gets the regions of the newest notice for the saved shard's id, unless that has lifted the restriction. The restore then [stays within both](restore_inherits_outdated_regions.md) these and the saved regions.

**Failed attempt.** An independent check of that fix (a model) ran a restore or a replacement before the restriction. The fix skipped the shards that a later restore had selected, and knew only the saved id.
From version 6 on, the notice has the shard's name, and the reservation takes the newest one since that name's last drop. The notice of the saved id remains the fallback.

**Cost.** A recovery that finds a backup reads all notices a second time.

**Still open.** A restriction from before cluster version 6 is lost if the shard's id had changed since the backup. On eight processes at version 5, shards were saved, dropped, restored, restricted and lost. After the recovery, both restored shards allowed any region (one run).

**Attempt before version 6.** The notice got its name without the version gate, and the recovery preferred a later notice without a name for either id, because the previous release omits it.
That worked: both shards kept their restriction in the same scenario, which included a rollback to 44e360f7 and a second upgrade (one run). It is not in the product, because notices are stored, and version 5 must keep its stored formats.
It also cannot help a restriction that 44e360f7 has announced. That notice has only the new id, and the record that linked this id to the name was on the lost disks.

**Regions of a restore.** From the code, and not run: the creation of a shard sends no notice, so only the ledger's job has the `--regions` of a restore. After its eviction, or for a file, the reservation gets the regions of the backup, and the repeated restore needs that flag again.
A notice for each such shard would close this. It is not built, because a restore of all shards with `--regions` would store and broadcast millions of notices, so it needs an option for single shards.

**Limit.** A restriction is also lost if only the lost disks had its notice.

**Test.** `TestRecoveryReservesNameWithARestrictionThatFollowedItsBackup` failed before, and with the first fix for a restored shard. `TestRecoveryReservesNameWithTheRestrictionOfAnotherShardID` and `TestNoticeOfARestrictionHasTheNameOfItsShard` cover the names.
`TestRecoveryKeepsARestrictionOfVersion5OnAnotherShardID` is expected to fail.
