# A retained copy of a successor fenced the intact archive

Status: fixed

**Found by** an independent check of recoveries (a model), by reading. It was then reproduced in virtual time.

**Symptom.** An accepted loss of catalog records included a whole `restore --replace`. The archive, whose three voters ran, was then fenced, and needed `sunkv recover --force`.

**Cause.** A node with only a retained copy of the successor reported to the catalog first. A copy did not say which shard it had replaced, so the shard in the record counted as superseded.

**Fix.** A copy records the replaced id, as a replica does. That needs cluster version 6, so a copy from before `upgrade finalize` lacks it until its next pass.

**Earlier copies.** Such a copy still fenced the archive. Before a copy's node retires the shard in the record, it now asks that shard's members and the owners of its slot, and leaves it alone if a voter has the name of its archive.
If none of those voters answers, it still fences it, which keeps its data.

**Test.** `TestRetainedCopyOfASuccessorDoesNotFenceTheArchive` failed before the first fix, and `TestRetainedCopyOfThePreviousVersionDoesNotFenceTheArchive` before the second.
