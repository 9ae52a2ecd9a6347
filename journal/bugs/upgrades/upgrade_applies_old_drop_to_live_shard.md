# The upgrade applied an old drop to a live shard

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** Under `50749f6`, an accepted loss discarded the records of a dropped shard, and a write created its name again. After the upgrade, that shard was
fenced and read as empty.

**Cause.** That release could give the new shard a lower incarnation than the dropped one. The first reconciliation ordered the two by incarnation.

**Fix.** A drop from before data format 4 erases only the record with its own shard id.

**Test.** `TestDropOfFormat3ErasesOnlyItsOwnRecord`.

**Cost.** If a catalog record names a shard that an old release recovered and then dropped, the name needs `shard drop --force`. If no copy of the record is
left, a forced catalog recovery still prefers the old drop, and keeps the live shard's data as a superseded shard. Both are reasoned.
