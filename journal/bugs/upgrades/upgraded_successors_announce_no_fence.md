# Successors that a release had admitted announced no fence

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** Directories that were replaced under `50749f6` [served a recovered shard](../recovery/restarted_voters_serve_recovered_shard.md) after the upgrade.

**Cause.** A successor dialed only its recorded predecessors, and the releases record none.

**Fix.** It dials every replaced id with its name.

**Test.** `TestSuccessorWithoutRecordedPredecessorAnnouncesFence`.

**Cost.** None beyond that of the linked entry.
