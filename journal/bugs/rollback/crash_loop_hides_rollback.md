# A crash loop hid a rollback
Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** A voter was restored from a snapshot, and then failed to start 300 times because of a wrong flag. With the right flag it kept its id and elected a leader with a lagging voter.
`GET` returned the old value, and the acknowledged write was erased from the intact voter.

**Cause.** The identity listed 128 boots, and each start added one to the write sequence. Once the list was full, `containsPosition` took any unknown boot with a sequence
below the oldest listed one for a boot that the list had dropped. Checks, attestations, waivers and the classification of a boot all used it.

**Fix.** No boot is forgotten. One that leaves the list becomes an `ArchivedBoot` record, and an unknown boot is never contained. If a peer names a position that the check's
list lacks, the node looks it up, and either repeats the check with that position or takes a new id. A waiver also lists the archived boots that peers checked last, and the first boot, which needs no check.
Boots that data format 3 had already discarded still count as contained, below a sequence that never rises again.

**Rejected.** Validating flags before the boot is recorded closes one trigger only. Merging boots that no peer saw is impossible, because a disk cannot know which those are.
An unbounded list would put 800 kB into each check after a day of restarts.

**Tests.** `TestCrashLoopHidesNoRollback` read the old value without the fix. `TestCrashLoopOnIntactDiskKeepsNodeID` and `TestWaiverAfterCrashLoopChangesNoNodeID` guard the other direction.

**Cost** (reasoned). About 40 bytes of disk per boot beyond 128, and a second round trip for the first check after a crash loop.
