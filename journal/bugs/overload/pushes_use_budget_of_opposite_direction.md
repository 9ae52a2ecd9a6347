# Pushes to new caches ignored the load of their link

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** While teams arrived at 15 small shards a second, 34% to 42% of other shards' writes failed.

**Cause.** The sender paced a push by its own budget, which is that of the opposite direction. That direction was idle.

**Fix.** The subscription request carries a rate. The cache's node divides its budget for prefills among the leaders that it has just asked, charges pushes to that budget, and offers nothing while they are 150 ms ahead of it.

**Test.** `TestPushesUseTheBudgetOfTheirDirection`: bulk traffic took 10 to 11 of 8 spare Mbit/s, and takes 5. On real processes, 0 of 9,285 writes fail.

**Cost.** During a rolling upgrade, a cache on an earlier release gets no push from an upgraded leader, and a leader on an earlier release ignores the rate. The scenarios were not measured.
