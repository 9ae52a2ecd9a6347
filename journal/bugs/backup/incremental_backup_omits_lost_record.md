# An incremental backup from a replica with a lost record was complete

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** The restore refused the whole shard, because its layers did not have the record sum.

**Cause.** Changes were checked only against their own hashes, and a listed write without a record became a deletion.

**Fix.** A scan for changes also adds up the record sum. If a listed write has no record or an older one, a full scan decides. The job then uses another voter.
A lost tombstone or a lost entry of the change index still shows only in a verification, which precedes every deletion by `--keep`.

**Test.** `TestChangesOfAReplicaWithALostOrOutdatedRecordAreRefused`.
