# A rollback wait outlives the recovery of its shard

Status: open

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** After [that schedule](bug-recover_discards_orphan_of_unnamed_voter.md) and `shard recover`, `status` still reports `disk_check_waiting`. No release
had this bug.

**Cause.** The successor of an unnamed node never clears the issuer of the waiver. It cannot know which shards the restored disk lacks.

**Fix.** None. Once `sunkv recover` finds nothing to do, `node accept-loss` of the awaited node ends the wait.

**Test.** `TestClusterRecoveryUsesOrphanOfUnnamedVoter` has the expected failure, and checks the workaround.

**Failed and rejected attempts.** Clearing the issuer once no orphan is left [lost a write](bug-successor_without_orphans_clears_rolled_back_disk.md).

**Cost.** None.
