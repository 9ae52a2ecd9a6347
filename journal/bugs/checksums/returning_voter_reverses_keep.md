# A returning voter reverses `shard check --keep`

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** Two voters had the same damage, and one was down during `--keep`. Within 20 s of its return, the kept replica was quarantined, and all regions read
the damaged value.

**Cause.** Only the members that had answered were quarantined. The returning one counted as trusted, and formed a majority with the quarantined one.

**Fix.** `--keep` also quarantines the members that it could not compare. A later check releases those that equal the kept replica.

**Test.** `TestReturningVoterDoesNotOutvoteTheKeptReplica` fails without the fix.

**Cost.** An intact member that was absent during `--keep` serves only after the next check (reasoned).
