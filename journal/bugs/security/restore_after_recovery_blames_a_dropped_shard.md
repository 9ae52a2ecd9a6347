# After a recovery, a refused restore named a dropped shard that never existed

Status: fixed

**Found by** an independent check of backups (a model), on real processes.

**Symptom.** Shards were restricted to other regions after their newest backup, and were then lost. After `recover --force`, the restore refused each with "a dropped shard of that name had" the later regions. Nothing had been dropped.

**Cause.** A recovery's reservation keeps the later restriction in the same field as a drop does, and the message assumed a drop.

**Fix.** The message says that the catalog keeps that restriction for the name, which holds in both cases.

**Unchanged.** The restore still [needs `--regions`](restore_inherits_outdated_regions.md) if the two restrictions share fewer than three regions.

**Test.** `TestRestoreAfterARecoveryNamesBothRestrictionsAndNoDrop` failed before.
