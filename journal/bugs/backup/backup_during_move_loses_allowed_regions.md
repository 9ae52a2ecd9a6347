# A backup during a move omitted the shard's regions

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** After voter swaps during a backup, 16 of 24 restricted shards were restored without their allowed regions and home.

**Cause.** The source is chosen at the barrier. If it has become a retained copy when the first pull arrives, it has the records but no settings.

**Fix.** The backup takes the missing settings from the barrier's configuration. A salvage from a copy takes them from a responding replica or the catalog.

**Test.** `TestBackupFromAVoterThatBecameACopyKeepsTheSettings`.

**Failed and rejected attempts.** Refusing a copy as the source would fail backups of shards that keep moving.

**Cost.** None.
