# A canceled restore decides the regions of the next one

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After `restore --regions` was interrupted and canceled, a plain restore put all replicas into those regions, outside the backup's.

**Cause.** The cancellation is a drop, and a dropped shard's successor inherits its allowed regions.

**Fix.** A shard that is being restored remembers what its name had inherited. A drop or cancellation before it serves returns to that, unless `shard restrict`
has changed its regions.

**Test.** `TestCanceledRestoreLeavesTheRegionsOfItsNameUnchanged` fails without the fix.

**Cost.** Two fields in the settings of such a shard. A forced drop cannot know that the shard never served, so it keeps the regions.
