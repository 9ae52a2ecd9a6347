# A failed recovery left an intact shard fenced

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** `shard recover` fenced a shard, and then found too few live voters for its successor. The shard refused requests after its
voters returned, while `status` was healthy.

**Cause.** The voters were chosen after the fence, and only among the slot's owners. No warning counted fenced replicas.

**Fix.** The voters are chosen first, and other responding nodes replace failed owners. `status` reports `replicas_fenced` until a recovery
is complete.

**Test.** `TestRecoveryReplacesFailedSlotOwners` and `TestSourceOfUnfinishedRecoveryIsReportedAndKept`.

**Cost.** None known. A recovery that is interrupted after its fence must still be run again.
