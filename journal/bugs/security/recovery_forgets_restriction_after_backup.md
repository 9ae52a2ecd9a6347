# A recovery and a restore undid a restriction that followed the newest backup

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** Shards were restricted after the newest backup, and then lost their voters and their catalog records. After `recover --force`, their restore was complete, with replicas in an excluded region.

**Cause.** The recovery reserved each name with the regions in the backup, although the cluster shard still had the notice of the later restriction.

**Fix.** The reservation gets the regions of the newest notice for the saved shard's id, unless that has lifted the restriction. The restore then [stays within both](restore_inherits_outdated_regions.md) these and the saved regions.

**Failed attempt.** An independent check of that fix (a model) ran a restore or a replacement before the restriction. The fix skipped the shards that a later restore had selected, and knew only the saved id.
From version 6 on, the notice has the shard's name, and the reservation takes the newest one since that name's last drop. The notice of the saved id remains the fallback.

**Cost.** A recovery that finds a backup reads all notices a second time.

**Limit.** A restriction is still lost if only the lost disks had its notice, or if the shard's id had changed since the backup, and the restriction preceded version 6.

**Test.** `TestRecoveryReservesNameWithARestrictionThatFollowedItsBackup` failed before, and with the first fix for a restored shard. `TestRecoveryReservesNameWithTheRestrictionOfAnotherShardID` and `TestNoticeOfARestrictionHasTheNameOfItsShard` cover the names.
