# A salvage could not save a shard that was being written

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** Each salvage of a shard under writes failed with `its replica has changed during the export`.

**Cause.** That of [the stack overflow](salvage_crashes_node.md).

**Fix.** The same.

**Test.** `TestSalvageUnderWritesIsOneState`.

**Cost.** None.
