# An abandoned replacement job still took the live shard back in time

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After a restart and `shard drop` of the incoming shard, the job loaded it again, and switched.

**Cause.** The drop failed only a load in flight, and the next attempt created the name again.

**Fix.** A job records the live shard and its last dropped incoming shard when it starts, and every attempt refuses any other state.

**Test.** `TestJobDoesNotRepeatAnAbandonedReplacement`.
