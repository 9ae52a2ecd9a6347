# A tail of large entries ended after a failover

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** `TailStream` ended with "reply exceeds the limit" after 6 of 14 entries of 3 MiB.

**Cause.** The smallest count was 4, which dated from values of 1 MiB.

**Fix.** The count falls to 1.

**Test.** `TestTailOfLargeEntriesSurvivesARetryAndATrial`.

**Cost.** None.
