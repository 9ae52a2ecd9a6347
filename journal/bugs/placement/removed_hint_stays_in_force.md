# A removed hint stayed in force

Status: fixed

**Found by.** An independent check of placement and hints (a model).

**Symptom.** After `hint remove`, the region kept its lease, and writes took 250 ms instead of 70 ms.

**Cause.** A record whose model had become empty was deleted before it reported its empty prediction.

**Fix.** The record stays until the leader has acknowledged that prediction, or the shard is found not to exist.

**Failed attempt.** Keeping the record was not enough: the reply to an earlier report counted for a later one that was lost. A reply now acknowledges only the prediction of its own batch.

**Test.** `TestRemovalOfTheLastHintReachesTheLeader`.

**Cost.** One more report per removed record.
