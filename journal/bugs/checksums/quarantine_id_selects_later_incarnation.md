# A quarantined replica's id selected a replica of a later shard

Status: fixed

**Found by** an independent check of recoveries (a model), as a lead, and reproduced in virtual time.

**Symptom.** `--archive` with the id of a quarantined replica selected a quarantined replica of a later shard of the same name.

**Cause.** The id was the replica id, which starts at 1 in every shard.

**Fix.** The id is a hash of the shard id and the replica id.

**Test.** `TestIDOfAQuarantinedReplicaSelectsNothingInALaterIncarnation`.

**Cost.** None.
