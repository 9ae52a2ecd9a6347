# A rollback wait outlives the recovery of its shard

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** After [that schedule](../recovery/recover_discards_orphan_of_unnamed_voter.md) and `shard recover`, `status` still reports `disk_check_waiting`. No release
had this bug.

**Cause.** The successor of an unnamed node never clears the issuer of the waiver. It cannot know which shards the restored disk lacks.

**Fix.** The report, and not the doubt, was obsolete. 3 s after it stores a fence, a node forgets which abandoned ids are awaited. Those stay uncleared,
so a loaded replica that needs one waits again at once, and a shard that the disk lacks with its next message.

**Test.** `TestClusterRecoveryUsesOrphanOfUnnamedVoter` failed before. It also checks that the former id stays uncleared.

**Failed and rejected attempts.** Clearing the issuer once no orphan is left [lost a write](successor_without_orphans_clears_rolled_back_disk.md).

**Cost.** Another shard's wait can be missing from `status` until its next campaign. The node keeps sending a check a second to the former id.
