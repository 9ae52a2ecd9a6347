# One damaged voter and an ordinary move stopped a shard

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Both intact voters moved while the third was quarantined. The repair then quarantined all three, until `shard check --keep`.

**Cause.** A new voter cleared its mark only by its own comparison, which never runs beside a quarantine. The repair therefore found no verified replica.

**Fix.** The comparison before the promotion [verifies the learner](../drops/restriction_leaves_archive_on_returning_node.md).

**Test.** `TestMovesBesideADamagedVoterKeepTheShardRepairable`.
