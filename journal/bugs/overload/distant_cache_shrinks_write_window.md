# A distant cache kept the write window at its minimum

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** With caches 250 ms away and spare capacity on every link, a third of the home region's writes failed after one burst.

**Cause.** The window took the round trip to the farthest member, but each commit also waits for the leased caches. So every write looked late, and the smallest window was too small for the link.

**Fix.** The window's size, its test for a late write and the pacing of backlogs use the round trip to the farthest member or leased cache.

**Test.** `TestWriteWindowCoversTheRoundTripToACache`: 398 of 998 writes failed before. On real processes, 0 of 3,902 fail instead of 1,191.

**Cost.** Reasoned: such a shard can queue more on the shorter links to its voters, as one with a distant reader could already. The scenarios were not measured.
