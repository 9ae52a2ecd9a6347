# Prefills took 30% of a busy link from live replication

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** While writes used 84% of a link, an arrival at other shards made 14% of those writes fail.

**Cause.** A waiting prefill reported the urgency of a repair, whose floor is 30% of the capacity under any load. Copies on demand had 15%.

**Fix.** A prefill reports the urgency of demand. That floor exists to end forwarded reads, so it now takes at most 80% of what replication leaves, and at least the background's 5%. Nodes report their rate of replication for that. Without such a report, the floor stays at 15%.

**Failed attempt.** With only the lower urgency, 220 of 10,005 writes still failed on real processes. With both changes, 0 of 9,759 do.

**Test.** `TestPrefillLeavesABusyLinkToLiveWrites`, where the link's backlog was 230 to 280 ms and is under 90 ms, and `TestDemandFloorDisplacesOnlyForwardedReads`.

**Cost.** Reasoned: on a link that forwarded reads fill, prefills get 15% instead of 30%, and they no longer outweigh other nodes' copies on demand. The scenarios were not measured. Repairs and final passes keep their 30%.
