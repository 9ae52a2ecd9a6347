# A replacement put a restricted backup into an unrelated, unrestricted shard

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** In a new cluster, an early write had created an empty shard. `restore --replace`, which the error advises, exited with 0, and stored the restricted data in an excluded region.

**Cause.** The allowed regions were compared only if the live shard had another name than the saved one.

**Fix.** The replacement is refused if the backup is restricted, and the live shard is unrestricted and has another id. Regions that an operator has given to the name still take precedence, as they do with `--as`.

**Cost.** If a restriction was lifted after the backup, and the shard has since been recovered or replaced, it must be restricted again for the replacement.

**Test.** `TestReplacementOfAnUnrelatedShardNeedsTheRestrictionOfItsBackup` failed before the fix.
