# After an evicted session, a pop waits only a second for a large element

Status: fixed

**Found by** an independent check of the fixes of pops (a model), on real processes.

**Symptom.** After a long partition and a move, a pop of 2 MB got `UNKNOWN` although three nodes had its result.

**Cause.** The [fix for evicted sessions](stale_base_repeats_pop_forever.md) gave those nodes one second.

**Fix.** The pop waits while a responsive former member has not denied its result, for up to a minute.

**Test.** `TestPopOfAnEvictedSessionWaitsForASlowHolder`.
