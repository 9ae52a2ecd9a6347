# A salvage replaced a complete backup by a subset

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** With all nodes of one shard silent, `backup --salvage --overwrite` replaced the only file that had the shard, and exited with 0.

**Cause.** A salvage listed only what the responding nodes held, and took that for everything. It could likewise replace a file by an earlier state from a
retained copy.

**Fix.** A salvage adds the catalog's names. Without the catalog it adds the names in the file that it would replace, and records a failed listing if a shard
can have all voters on silent nodes. It does not replace a file that has a later state of any shard.

**Test.** `TestSalvageDoesNotReplaceAFileWithMoreShards` and `TestIncompleteBackupKeepsTheFile`.

**Failed and rejected attempts.** Calling every salvage without the catalog incomplete was rejected: in a cluster of three regions, the last one holds every
shard.

**Cost.** Without the catalog, a salvage starts only after four attempts to list have timed out. An incomplete salvage now exits with 1.
