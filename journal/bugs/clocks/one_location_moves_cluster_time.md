# The clocks of one location moved cluster time

Status: fixed

- **Found by** an independent check of colocated regions (a model).
- **Symptom.** Three of five regions were zones of one location, and their clocks stepped 2 hours ahead, as with a shared time server. A key with `EX 3600` was deleted within 8 s.
- **Cause.** Cluster time followed a majority of regions.
- **Fix.** With colocated regions and at least three locations, it moves only as far as both a majority of regions and a majority of locations require.
  Counting only locations would let one zone speak for its silent neighbors, so that two wrong regions of five could move it.
- **Test.** `TestClocksOfOneLocationExpireNoKey`.
- **Cost** (reasoned). After a cold start, such a cluster needs both majorities before it accepts relative expiries.
