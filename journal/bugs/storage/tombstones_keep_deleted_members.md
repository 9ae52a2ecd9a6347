# Tombstones kept deleted members on the disk

Status: fixed

**Found by** an independent check of disk limits (a model).

**Symptom.** After 7 of 10 sets with members of 500 bytes were deleted, the tables took 104 MB for 30 MB of live data, for days.

**Cause.** A tombstone repeats its record's key, which holds the whole member. The sweeper counted 48 bytes for each, and swept early only above half of the shard.

**Fix.** Each replica counts the bytes of its deleted keys. No log entry depends on that count. While a node's tombstones exceed 5% of its data, every shard above that share is swept.
The same run now ends with 32 MB.

**Test.** `TestTombstonesOfLongKeysTakeASmallShareOfTheNode` failed before the fix. It also checks that a node with much other data keeps the tombstones.

**Limits.** The keys of tombstones from an earlier release are not counted; they expire within 8 days. A shard keeps more for 5 minutes after it has served a copy.

**Cost** (reasoned). On a node with many deletions, retained copies and lagging replicas need a full copy more often. A new replica counts all earlier deletions of its shard until its first sweep.
