# XREAD BLOCK failed in an ordinary failover

Status: fixed

**Found by.** An independent check of the client libraries (a model).

**Symptom.** 15 of 20 `XREAD BLOCK 4000` got `UNAVAILABLE` in a failover of 2 s.

**Cause.** Once the timeout had passed, any failed request ended the read.

**Fix.** After a failure the node reads again without waiting, and replies null only after a success. The limit of about 6 s no longer includes the wait during which the fault began.

**Test.** `TestBlockedReadRetriesFailureAtItsTimeout`.

**Cost.** During a fault, the reply can come several seconds after the read's timeout.
