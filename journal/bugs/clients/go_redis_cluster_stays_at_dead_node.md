# A go-redis ClusterClient stays at a silent node for a minute

Status: documented limit

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** Its commands for a paused node timed out for 60 s, although the others named a substitute. With resending off, those for a killed node failed for 58 s.

**Cause.** In `osscluster.go` of go-redis 9.24, `process` reloads the map after `MOVED`, `ASK` or `READONLY`, and not after a timeout. `ClusterStateReloadInterval` is 60 s by default.

**Fix.** No node can make it reload. The silent one gets all the affected commands. `handleSMigrated` ignores a push unless it comes from the migration's source, and a `MOVED` for another slot would fail a valid command
of a client with `MaxRedirects: -1`. The guide now sets `ClusterStateReloadInterval` to a second, with which a pause cost 10 s.

**Test.** `TestGoRedisClusterLeavesASilentNode` passes with that option, and shows the default as an expected failure.

**Cost.** None.

**Outcome.** It [shows on Valkey too](../../client-contract.md#bugs-of-the-clients), so the clients guide states it, and the server has no code for it.
