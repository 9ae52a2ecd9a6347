# A replica that had missed a replacement blocked /readyz

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A node returned after `restore --replace` and the removal of both other voters. `/readyz` answered 503 indefinitely.

**Cause.** Its search for a leader resolved the former name, and stopped at the successor's id.

**Fix.** `Router.ResolveID` [follows the replacement](copy_of_replaced_shard_is_never_deleted.md).

**Test.** `TestReplicaFromBeforeAReplacementLearnsOfItsRemoval`.
