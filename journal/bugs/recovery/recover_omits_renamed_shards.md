# `sunkv recover` omits a shard whose last replica has missed a replacement

Status: fixed

**Found by** an independent test of `restore --replace` on real processes (a model).

**Symptom.** One voter was down during a replacement, and the other two then lost their disks. `sunkv recover` did not list the archive, which stayed without a quorum.
Its advice for the name, `shard drop --force`, would have deleted the archive's only replica.

**Cause.** The plan took the names from the replicas, and the remaining one still had its former name.

**Fix.** Each node also lists the ids of its leaderless replicas, and the plan adds the names under which the catalog has them. It skips that step while the catalog has no leader,
so a second run is needed after a recovery of the catalog. The advice now says that a drop deletes archives.

**Test.** `TestClusterRecoveryFindsShardsWhoseReplicasHaveFormerNames` in `internal/control/lifecycle`.
