# One damaged voter and an ordinary move stopped a shard

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Both intact voters moved while the third was quarantined. The repair then quarantined all three, until `shard check --keep`.

**Cause.** A new voter cleared its mark only by its own comparison, which never runs beside a quarantine. The repair therefore found no verified replica.

**Fix.** The comparison before the promotion [verifies the learner](../drops/restriction_leaves_archive_on_returning_node.md).

**Two damaged voters.** That needed a majority of serving voters, so with two quarantined ones a move still removed the only verified replica. An independent check of the operator's tools (a model) stopped 20 of 24 shards that way.
One verified voter now suffices if every other is equal or quarantined. A repair without the move would have trusted that voter alike. A silent voter that is not quarantined still prevents it.

**Test.** `TestMovesBesideADamagedVoterKeepTheShardRepairable`, and `TestMovesBesideTwoDamagedVotersKeepTheShardRepairable`, which failed before the second fix.
