# Keys that were deleted during the migration from format 2 returned

Status: fixed

**Found by** an independent check of upgrades (a model).

**Symptom.** Clients set and deleted keys while the nodes moved the tombstones of format 2. After the shard had moved back to a retained copy, some of those keys
had their old values there.

**Cause.** The record cache stored Pebble's encoding of a sized deletion as the value of the absent key. The migration ignored `found`, decoded that size as
a tombstone with a low index, and put it over the real one. Passes from a higher base index then left the deletion out.

**Fix.** The cache stores no value for an absent key, and the migration checks `found`.

50749f6 may have overwritten tombstones already, and they cannot be told from real ones. So the first start on any store of its format, 3,
raises the tombstone horizon of each shard to its applied index. Older copies are then replaced whole.
A key that has returned already is found by `sunkv shard check`.

**Tests.** `TestCachedDeletionHasNoValue` and `TestRetainedCopyIgnoresUnreliableTombstones` failed before the fix.
`TestOnlyTombstonesOfFormat3AreUnreliable` checks which stores are marked.

At first only stores that once had format 2 were marked, although others can have copied an overwritten tombstone from them.

**Limit.** A store that a release for format 4 or 5 has left unmarked no longer shows that it had format 3. Such a tombstone expires within 8 days, and the record sum of version 5 rejects a copy that misses a deletion.

**Cost** (reasoned). In a cluster that is upgraded from format 3, the first move to each retained copy transfers the whole shard, if that shard has tombstones.
