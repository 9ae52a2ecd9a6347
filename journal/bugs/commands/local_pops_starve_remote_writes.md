# Local pops of large elements make a distant region's writes fail

Status: fixed

**Found by** an independent check of the fixes of pops (a model), on real processes.

**Symptom.** Beside 24 local workers with elements of 300 KB and 20 other active shards, 37 to 73% of a distant region's commands were refused.

**Cause.** It was a regression of [sharing the work limit of pops](pipelined_pops_exceed_memory_limit.md). Local pops filled the shard's share, and a remote pop missed its limit in each round trip.

**Fix.** After a pop has missed its limit, its shard shares none for 10 s. The routers have then seen the large results, and limit their pops themselves.

**Second fix.** The shard forgot that time whenever it had no request for an instant, so a remote pop could still miss its limit repeatedly. The test showed that on 1 of 60 random streams, which an unrelated change then selected. The time now outlasts those instants.

**Test.** `TestLocalPopsBesideOtherShardsDoNotStarveARemotePop`.
