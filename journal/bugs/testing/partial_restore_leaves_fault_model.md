# The simulator's partial restore left the fault model

Status: fixed

**Found by** simulator seed 7102347 (a model), which reproduces at `4e0d720c`.

**Symptom.** Two replicas of `}catalog-0` had different members in generation 3. No client's write was lost.

**Cause.** The fault took snapshots of seven of eight hosts. The shard then replaced its learner with one on the eighth. The fault isolated that host and restored the others, which included all four former replicas and all witnesses that responded.
They committed another entry at that index. That is the second case of ["Rollbacks that equal a restart"](../rollback/rollback_equals_restart.md), which the guarantees exclude: the restored nodes have the same disks and messages as after a power loss with one unrelated machine missing.
The fault already avoided that case, but only for the first shard.

**Fix.** The fault is omitted if the intact host has joined any shard since the snapshots. It still runs if the newest configuration in the snapshots lists that host, or if its replica was removed before them. The oracle is unchanged.

**Rejected.** An exemption in the oracle would have to cover that shard's leaders, checksums and indexes too, and could hide a violation in a run that is within the model.

**Test.** `TestPartialRestoreIsOmittedOnlyForALaterReplica` failed before the fix, and also requires the restore without such a replica. With the fix, the seed passes at `4e0d720c`.
