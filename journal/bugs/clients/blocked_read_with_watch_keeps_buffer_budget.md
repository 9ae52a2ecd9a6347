# A blocked read kept the memory of its watched keys

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** 370 connections sent a `WATCH` of 1.5 MB and `XREAD BLOCK 0`. Other clients' large requests failed without end.

**Cause.** A blocked read has no stall timeout, and counted only its own request against the waits' quarter of the budget.

**Fix.** It also counts its connection's watched keys and enlarged read buffer there.

**Test.** `TestBlockedReadCannotHoldManyWatchedKeys`.

**Cost.** Such a read gets `UNAVAILABLE` while that quarter is full.
