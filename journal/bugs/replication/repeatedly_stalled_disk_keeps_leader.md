# A leader whose disk stalled repeatedly kept its role

Status: fixed

**Found by** an independent check of disk faults (a model), on real processes.

**Symptom.** The leader's disk stalled for 1.48 s at a time, with 0.03 s between stalls. No election began, and 11 s passed between successful writes.

**Cause.** No node lease expires in such a stall, and one fast batch between two stalls reset the detection of a slow disk.

**Fix.** After a slow batch, fast ones count only once the disk has run for as long as that batch took, or for 1.5 s. The node then steps down, gets no handoff and campaigns last, like any with a slow disk. Other voters of a new shard no longer leave its first election to such a node.

**Test.** `TestLeaderWithARepeatedlyStalledDiskIsReplaced`. On real processes, the longest gap is 4.0 s.

**Cost.** Reasoned: a disk that has recovered counts as slow for up to 1.5 s longer.
