# The advised forced drop of a lost shard made retention delete its last backup

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** With `--keep 1`, the waiting backup completed without the shard, and deleted the only one with it.

**Cause.** Retention took a forced drop for a deliberate deletion.

**Fix.** A forced drop suspends the `--keep` of the schedule and of a running backup, even if the shard has a quorum. So does `shard check --keep`.

**Test.** `TestForcedDropSuspendsRetention` and `TestCommandsThatGiveUpDataSuspendRetention`.
