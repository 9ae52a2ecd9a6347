# An ioredis Cluster could keep a stale slot map

Status: fixed

**Found by.** The developers (models), in [the work on changes of nodes](../../client-changes.md).

**Symptom.** A connection that had been the target of another node's `MOVED` never got one itself.

**Cause.** ioredis sends a slot's whole range to the target until it has fetched the map. On a connection older than 3 s, one such foreign slot counted as proof of a standalone client.

**Fix.** A foreign slot is no such proof while the connection has missed a change of the map. A connection that has [announced its role](ioredis_cluster_loses_watch_in_planned_restart.md), or has used 24 distinct slots of the node, stays recognized for good.

**Test.** `TestTargetOfAMovedFollowsLaterChanges`.

**Cost.** A standalone ioredis with RESP3 and without `maintNotifications` is more often taken for a `Cluster`.
