# A replacement job brought back a dropped shard

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** A shard was dropped while the job verified its backup, a client created it again, and the job replaced that with the dropped data.

**Cause.** The job replaced whichever shard had the name.

**Fix.** It records the id of the live shard when it starts, and refuses any other.

**Test.** `TestJobDoesNotRepeatAnAbandonedReplacement`.
