# An orphan from before a replacement blocked its repair

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A disk from before `restore --replace` left the archive on two voters, and its node not ready.

**Cause.** The orphan asked the successor's leader whether it was redundant.

**Fix.** `Router.ResolveID` [follows the replacement](copy_of_replaced_shard_is_never_deleted.md).

**Test.** `TestOrphanFromBeforeAReplacementIsReleased`.
