# An interrupted recovery could not use a newer copy

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** A voter with a newer log returned after `shard recover` was interrupted. Each repeat failed with `drop it first`. The drop
listed only the half-loaded successor, and also deleted every complete replica.

**Cause.** The plan selected the newest source again, but a successor accepts only its first origin, and could name only one predecessor.

**Fix.** A repeat continues a successor only if it has a quorum, the same origin and the same allowed regions. Any other is fenced and
replaced. The new one lists all undeleted predecessors, and deletes them only once it serves. A plan uses the newest of them with complete
data. `shard copies` and the confirmation of a drop list them.

**Test.** `TestRepeatedRecoveryUsesNewerCopy` and `TestRecoveryCanBeInterruptedAtAnyTime`.

**Cost.** One more field in a shard's settings. A replaced successor keeps its disk space until the recovery ends.

**Rejected by reasoning.** Deleting the replaced successor at once: its silent voters may have completed the load and acknowledged writes.
