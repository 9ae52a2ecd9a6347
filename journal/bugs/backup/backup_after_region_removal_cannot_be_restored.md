# After a region's removal, a restricted shard did not restore

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** A shard allowed four regions, of which one was removed. Its complete backups then failed to restore with "unknown region". The advised `--regions` replaces the residency of all shards.

**Cause.** A restore validated the saved regions like those that an operator passes.

**Fix.** Saved regions are kept as they are, if the cluster has at least three of them. Those of `--regions` must all exist.

**Test.** `TestRestoreKeepsAllowedRegionsThatWereRemoved`.
