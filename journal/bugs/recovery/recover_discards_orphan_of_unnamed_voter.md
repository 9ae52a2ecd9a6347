# `sunkv recover` discarded the orphan of an unnamed voter

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** A [waiver](../rollback/unnamed_nodes_serve_after_accepted_loss.md) made an intact voter take a new id. `sunkv recover` then lost a write that only its orphan had, although all nodes ran. No
release had this bug.

**Cause.** The restored node waited for the voter's former id, so the command gave that id up first, and the two other voters elected a leader.

**Fix.** Neither `recover` nor `catalog recover` gives up an id whose directory runs under a new one.

**Test.** `TestClusterRecoveryUsesOrphanOfUnnamedVoter`.

**Cost.** None.
