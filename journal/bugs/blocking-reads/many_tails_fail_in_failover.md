# A short failover ended tens of thousands of waits

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** Two nodes held 45,000 `XTAIL` waits each on one shard. After a failover of 1.5 s, a third to half of them got `UNAVAILABLE`.

**Cause.** For each request with a wait id, the new leader searched all its unindexed reads for [one to continue](blocked_read_misses_deleted_entry.md). That quadratic work delayed the other waits beyond their timeout.

**Fix.** A map holds the reads that await a renewal. On real processes, no wait then ended in five runs.

**Test.** `TestRenewalVisitsNoOtherRead`.

**Cost.** A map entry instead of a tree item for each such read (not measured).
