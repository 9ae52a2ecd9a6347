# A rollback wait outlived the recovery of its shard

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** After [that schedule](bug-recover_discards_orphan_of_unnamed_voter.md) and `shard recover`, `status` still reported `disk_check_waiting`. No
release had this bug.

**Cause.** The successor of an unnamed node never cleared the issuer of the waiver.

**Fix.** It does so once it has no orphan left, since it then holds no write that could be lost.

**Test.** `TestClusterRecoveryUsesOrphanOfUnnamedVoter`.

**Cost.** None.
