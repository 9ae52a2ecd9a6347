# A catalog recovery ignored an old copy of a name that was once dropped

Status: fixed

**Found by** a review of the fixes (a model), and reproduced in virtual time.

**Symptom.** A name was dropped and created again, and only a retained copy from before data format 4 survived. After a forced catalog recovery, the name read as empty,
and `shard recover` found no shard. No release had this bug.

**Cause.** Such a copy has no incarnation, so it [counted only for a name without a tombstone](../drops/retained_copy_revives_dropped_name.md).

**Fix.** A shard that no notice has dropped is older than a dropped one only if the catalog had omitted it. A recovery therefore orders the copy after the tombstone, unless the
dropped shard was created after an earlier catalog recovery, or a replica or a notice shows the copy's incarnation.

**Test.** `TestCatalogRecoveryFindsCopyOfFormat3AfterDropOfItsName` failed before the fix.

**Limit.** After an earlier catalog recovery, nothing on disk orders the two. That copy, and one whose node returns only later, is kept but not registered: `shard copies` lists it,
and `backup --archive` saves it. A shard that an accepted loss under `50749f6` had hidden can be registered again. Both are reasoned.

**Cost.** None.
