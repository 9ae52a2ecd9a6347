# One changed bit in a record's index made a resumed cache serve an overwritten value

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A leased cache missed a write during a partition, and resumed from a leader whose record of that write had a lower index. It then served the overwritten value, and `shard check` reported `equal`.

**Cause.** No hash covered the index, which decides whether a record counts as changed. Tombstones had no hash at all.

**Fix.** From version 6 on, the stored hash includes the index, and tombstones have one too. The record sum is unchanged. A cache starts empty instead of resuming beside a damaged tombstone.
Where the change index lists a key, the record is sent whatever its own index, and each entry of that index is now compared with the hash in its key.

**Cost.** A tombstone takes 5 bytes more. Records from before `upgrade finalize` keep their hashes, so a lowered index of those still matters to a cache that has been closed since then.

**Test.** Both cases of `TestCacheDoesNotResumeWithoutARecordWhoseIndexHasChanged` failed before the fix.
