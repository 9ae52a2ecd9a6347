# A salvage replaced a backup by a dropped shard

Status: fixed

**Found by** an independent check of the fixes to backups, security and the Go client (a model).

**Symptom.** At a node that had missed a drop and the name's reuse, `--salvage --overwrite` replaced the good file and exited with 0.

**Cause.** The [first comparison](salvage_replaces_complete_backup.md) with the old file required a lower index, but indexes start again after a drop.

**Fix.** States of different shard ids are ordered by their timestamps.

**Test.** `TestDroppedShardIsEarlierThanItsSuccessor`.

**Cost.** None.
