# A retained copy of a successor fenced the intact archive

Status: fixed

**Found by** an independent check of recoveries (a model), by reading. It was then reproduced in virtual time.

**Symptom.** An accepted loss of catalog records included a whole `restore --replace`. The archive, whose three voters ran, was then fenced, and needed `sunkv recover --force`.

**Cause.** A node with only a retained copy of the successor reported to the catalog first. A copy did not say which shard it had replaced, so the shard in the record counted as superseded.

**Fix.** A copy records the replaced id, as a replica does. That needs cluster version 6, so a copy from before `upgrade finalize` lacks it until its next pass.

**Test.** `TestRetainedCopyOfASuccessorDoesNotFenceTheArchive` failed before the fix.
