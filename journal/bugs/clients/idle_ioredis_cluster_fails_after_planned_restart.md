# An idle ioredis Cluster fails its next commands after its master has restarted

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** 10 s after a planned restart, 36 of 180 commands got `Connection is closed`. No release had this bug.

**Cause.** With the [map with one master](ioredis_cluster_reorders_writes_after_node_stops.md) and `retryDelayOnFailover: 0`, `tryConnection` rejects the commands for a lost master while it fetches the map.

**Fix.** None exists beside that map: the client is idle when it loses the connection, and any second master restores the random choice, which lost updates. A retry succeeds, and the `clusterNodeRetryStrategy` of the guide reconnects.

**Test.** `test/knownbugs/testdata/idle_ioredis_cluster_fails_after_planned_restart.py`, which is expected to fail.

**Cost.** None.

**Outcome.** With [one table of libraries](../../client-contract.md), this client has a constant slot map. `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script.
