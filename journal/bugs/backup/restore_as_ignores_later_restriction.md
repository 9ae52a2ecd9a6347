# `restore --as` ignored a restriction that followed the backup

Status: fixed

**Found by** an independent check of residency (a model).

**Symptom.** The copy brought values back to a region from which the restriction had erased them.

**Cause.** It used only the regions in the backup's header.

**Fix.** It uses the present regions of the source's name, or of its dropped shard, if there are any.

**Test.** `TestCopyGetsARestrictionThatFollowsItsBackup`.
