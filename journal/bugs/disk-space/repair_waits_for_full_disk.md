# A repair waited for a full disk

Status: fixed

**Found by** an independent check of placement (a model).

**Symptom.** After the loss of a region, a shard stayed on two voters, because the nearest other region had a full disk. Two further regions had space.

**Cause.** The plan ignored disk space, and the target kept the request queued.

**Fix.** A node below its reserve is [no target](reads_add_learner_on_full_disk.md). A shard that lacks a voter also prefers the regions whose disk has space for all its data.

**Test.** `TestRepairAvoidsDisksWithoutSpaceForTheShard` failed before the fix.

**Limit.** A copy that was requested while it fit changes its target only once that node is below its reserve. Until then `copies_exceed_disk` reports it.

**Cost.** The new voter can be in a more distant region.
