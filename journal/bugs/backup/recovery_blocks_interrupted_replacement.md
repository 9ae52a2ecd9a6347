# A recovery reserved the incoming name of an interrupted replacement

Status: fixed

**Found by** an independent check of recoveries (a model).

**Symptom.** No restore released that name, and every backup to a file failed.

**Cause.** The recovery of a half-restored shard reserved any name.

**Fix.** It drops a half-loaded incoming shard without a reservation, and a backup to a file omits incoming shards. One that was fully loaded before the live shard was recovered stays until `shard drop`.

**Test.** `TestRecoveryDeletesAHalfLoadedReplacement`.
