# A background check kept other shards' dropped values on disk

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** Beside the check of a shard of 1 GB, a dropped value was still in the files after 90 s.

**Cause.** The scan keeps a snapshot for up to 5 minutes, and a purge waited for every snapshot.

**Fix.** A purge [no longer waits](backup_of_other_shard_delays_erasure.md) for the snapshots of other shards. The value was gone after 19 s.

**Test.** `TestPurgeWaitsOnlyForSnapshotsOfItsOwnShard`.
