# A hint that was added during a partition had no effect

Status: fixed

**Found by.** An independent check of placement and hints (a model).

**Symptom.** 60 s after the partition, the hint was listed, but the leader had no forecast.

**Cause.** A failed search for the leader was not repeated before the next refresh, up to 4 hours later.

**Fix.** The search is repeated after 5 s while a prediction is unsent.

**Test.** `TestHintIsReportedAfterAFailedSearchForTheLeader`.

**Cost.** A partitioned node keeps up to 64 searches running (reasoned).
