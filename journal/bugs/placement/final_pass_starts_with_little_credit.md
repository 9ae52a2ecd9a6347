# The final pass of a shard with large entries started with too little credit

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** The final pass of a hot shard took 490 to 513 ms, and exceeded its test's 500 ms on half of all streams.

**Cause.** The first credit assumed 400 bytes per missed entry, where the entries had 10,000. The pass needed further round trips for the rest.

**Fix.** The estimate uses the bytes per entry of the last incremental pass, if that is more. The pass takes 338 to 362 ms on 31 streams.

**Test.** `TestHotShardBecomesReadyAndCatchesUp`, whose limit fell to 425 ms.

**Cost.** Reasoned: after large entries, a pass with small ones reserves too much of the budget for a round trip, and a ready copy is refreshed sooner.
