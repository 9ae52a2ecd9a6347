# Local reads waited for writes to other fields

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** `REQUIRE FIELD`, `HKEYS`, `HSCAN`, `SSCAN`, `SINTER` and `SCAN` took 148 to 219 ms at a lease holder, where `HGET` took 0.1 ms.

**Cause.** They conflicted with every pending write to their key, and `SCAN` with every one to the shard.

**Fix.** `REQUIRE FIELD` observes only its field. The others, and the other set operations, conflict only if a name can appear, disappear or change its
position, or a returned value can change. A write of a string still counts as such a change for `SCAN`.

**Test.** `TestReadWaitsOnlyForWritesThatCanChangeItsReply`, and these commands in `TestPendingWritesChangeNoAdmittedReply`.

**Failed and rejected attempts.** The property test refused two drafts: a field's expiry reorders an inline hash, and the key at `SCAN`'s next cursor can
expire.

**Cost.** One lookup per pending name.
