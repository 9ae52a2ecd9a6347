# Reads of small shards filled a node's disk beyond its reserve

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** 200 shards of 0.8 MB got learners on a node with 1.2 reserves free. All of them then refused writes in every region.

**Cause.** A small learner was added without staging on any node above its reserve, and its first copy could use all space down to the reserve. It was never removed.

**Fix.** Such a learner needs its size beyond 1.25 reserves, both at the leader and during its first copy. A leader removes an unpinned learner from a node below its reserve, and polls those disks every 5 s.

**Failed attempt.** Marking the region as unavailable removed nothing, because the planner keeps the learners of unavailable regions.

**Test.** `TestReadsAddNoLearnerNearTheReserve` and `TestLearnerOnAFullDiskIsRemoved`.
