# A failure just after a move left a shard unverified forever

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A voter failed within 2 s of another's move, and was replaced. One damaged voter later stopped the shard.

**Cause.** The moved voter was still unverified, so the failed one was stored as uncompared. Only `--keep` overrules that mark.

**Fix.** The comparison before the promotion [verifies the learner](../drops/restriction_leaves_archive_on_returning_node.md).

**Limit.** A voter that has caught up by a copy while another was down has equaled no majority. If the absent one is then replaced, the shard stays unverified until `--keep`, as do the shards that this bug has already marked.

**Test.** `TestSecondSwapBesideAStoppedVoterLeavesNoArchive`.
