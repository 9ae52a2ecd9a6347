# An ioredis Cluster's fetches failed the blocks of standalone clients on its host

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** Beside a `Cluster` with `slotsRefreshInterval`, 84 of 400 blocks of clients with RESP2 got `UNAVAILABLE`. No release had this bug.

**Cause.** Any connection that started just before a fetch from its host counted as [one that a `MOVED` had opened](ioredis_cluster_loses_watch_in_planned_restart.md).

**Fix.** Its first request must also come within 3 s, and not be for a foreign slot.

**Test.** `TestStandaloneIoredisWithRESP2WorksBesideAFetch`.

**Cost.** A standalone client that meets these conditions too can still have one block per shard refused.
