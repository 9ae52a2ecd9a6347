# A schedule kept its retention after a loss that left no sign in the base

Status: fixed

**Found by** a review of the fixes of retention (a model), by reading.

**Symptom.** `--keep` went on deleting the backups from before a loss of data.

**Cause.** A backup found a loss only by a term epoch that its barrier had returned, and that differed from the base's. It missed four cases:

- `shard check --keep` changes no epoch. Only the command suspended retention, and that was lost if its node stopped while the catalog was unavailable.
- The base lacked the shard, because of a missing layer, an unreadable manifest or another key.
- The epoch rose between the barrier and the snapshot.
- A partition's node failed after its checkpoint, and the next one did not compare the shards in it.

**Fix.** The settings of a shard record the quarantine version at which an operator last chose a replica. A partition compares each saved state with the base of the same shard id, including those of a checkpoint.
Without such a base, any accepted loss or quarantine in the shard's history counts, unless the destination has no earlier backup. The new setting needs cluster version 6, so against a base of version 5 any quarantine counts.

**Cost.** An old loss or repair suspends retention if its shard's base is unusable. Until the first backup after `upgrade finalize`, an automatic repair suspends it too.

**Test.** `TestBackupFindsAKeptReplicaWithAndWithoutItsBase` failed before the fix. It runs the check while there is no schedule, in place of a stop of its node. The last two cases have no test of their own.
