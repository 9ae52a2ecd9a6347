# A rejected replica returned as a reader

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A damaged voter was down while it was quarantined and replaced. After `shard check --keep`, its region got a read lease, and served the rejected value.

**Cause.** The replica never applied its quarantine, so it became a retained copy, and the new learner fetched only the changes. Any copy that was taken from a damaged replica before a repair was such a base too.

**Fix.** The settings count the changes of the quarantine. A copy stores the count at its start, and is replaced whole if a move needs it at a higher one.

**Test.** `TestCopyFromBeforeRepairIsReplacedWhole` failed before the fix. It also shows that a later copy is reused.

**Cost.** After a checksum difference, the next move to each of the shard's copies transfers all of it. The absent replica was never compared, and leaves no archive.
