# A new learner reverses `--keep`

Status: fixed

**Found by** an independent check of the fix of [a similar bug](background_check_reverses_kept_learner.md) (a model).

**Symptom.** A damaged retained copy became a reader before a repair had ended. The next check quarantined the kept replica, and released the damaged voters.

**Cause.** Every member without a quarantine counted as equal to the kept one. When they differed, the majority decided.

**Fix.** Only the kept replica and voters count, since a voter has been compared.

**Test.** `TestNewLearnerDoesNotOverruleTheKeptReplica` fails without the fix.

**Cost.** None.
