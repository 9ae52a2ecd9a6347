# Reads added a learner on a full disk

Status: fixed

**Found by** an independent check of placement (a model).

**Symptom.** A client read a small shard through a node that was below its disk reserve. The shard got a learner there, and then refused writes in all regions.

**Cause.** A small learner is added without staging, and only staging checked the disk.

**Fix.** A node below its reserve is no target for a new replica, also not as a substitute. The leader checks such nodes every 5 s, and plans its shards again once one has space.
The copy for a pin is staged, and waits at its target.

**Tests.** `TestReadsAddNoLearnerOnAFullDisk` failed before the fix. `TestPinContinuesOnceTheDiskHasSpace` and `TestRepairContinuesOnceADiskHasSpace` cover the return.

**Cost.** That region's reads of the shard are forwarded meanwhile.
