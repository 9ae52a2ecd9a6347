# `--keep` cannot replace a kept replica that is lost

Status: fixed

**Found by** an independent check of the fix of [a similar bug](background_check_reverses_kept_learner.md) (a model).

**Symptom.** After the loss of the kept replica's disk, the shard refused requests. Neither `--keep` nor `shard recover` helped.

**Cause.** The remaining replicas were equal, and a check without a difference changed nothing while a voter was missing.

**Fix.** `--keep` of a quarantined replica then releases those that answered, and quarantines the others.

**Test.** `TestKeepReplacesALostKeptReplica` fails without the fix.

**Cost.** None.
