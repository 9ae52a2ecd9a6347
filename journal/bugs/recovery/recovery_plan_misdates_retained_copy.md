# A recovery plan misdated a retained copy

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** `shard copies` and the recovery plan dated a copy 17 s after a write that it lacked.

**Cause.** They showed when the copy was last stored, which only eviction needs.

**Fix.** A copy also stores the time of its shard's state. One from before data format 4 is shown as `unknown`.

**Test.** `TestRetainedCopyReportsTimeOfItsLastWrite` failed before the fix.

**Cost.** One more field in each chunk and each copy's cursor.
