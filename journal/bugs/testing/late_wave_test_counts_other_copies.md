# The test of a late wave waited for a number of copies that need not arise

Status: fixed

**Found by** an independent check of intermittent tests (a model), which paused nodes during the test.

**Symptom.** `TestLateWaveCopiesTheDensestShardsFirst` timed out in CI, and in 3 of 3 runs with pauses of 3 s. Whether CI had the same trigger is unknown.

**Cause.** It waits for exactly 88 requested copies. A shard that is created while a nearer region is suspect gets a voter in the target region, and needs none. The history could also reach the target before the settings, so copies finished at the earlier budget.

**Fix.** The setup creates the shards outside the target region, and waits for the voters' records and for the settings. The first copies are counted directly, since the backlog also shrinks when a leader withdraws a request. The limits are unchanged.

**Test.** The independent check passed 6 of 6 runs under contention, and 3 of 3 with the pauses.
