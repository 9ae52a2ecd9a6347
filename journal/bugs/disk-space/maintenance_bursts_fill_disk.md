# Bursts of maintenance filled the disks

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes. No release had this bug.

**Symptom.** At the disk reserve, clients deleted large sets and then many missing keys. All three nodes exited with `ENOSPC` within 6 s.

**Cause.** The [further maintenance entries](../storage/maintenance_falls_behind_hot_shard.md) of a hot shard ignored the free space, and the pacing of removals delayed only the next plan.

**Fix.** A node has at most 64 such entries in flight, and one for each 64 MiB that the shard's fullest member has above its reserve.

**Test.** `TestRemovalOfDeletedMembersIsPacedOnANearlyFullDisk` now also writes during the removal of several sets, which failed before the fix.

**Cost.** Near the reserve, a shard deletes only 512 keys per round trip.
