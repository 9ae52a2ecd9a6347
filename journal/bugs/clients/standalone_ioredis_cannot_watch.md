# A standalone ioredis client got MOVED for WATCH

Status: fixed

**Found by** an independent check for regressions (a model).

**Symptom.** With `maintNotifications: "disabled"`, after 24 commands for one shard of its node, each `WATCH` for another node's shard got `MOVED`. 50749f6 accepted it.

**Cause.** The node took the connection for that of a `Cluster` that [had chosen it at random](ioredis_cluster_loses_watch_in_planned_restart.md).

**Fix.** The number of commands counts only [before version 6, after a change of the map](ioredis_cluster_loses_watch_in_planned_restart.md). A connection is a `Cluster`'s if it has announced its role, or has used 24 distinct slots of this node and none of another.

**Test.** `TestStandaloneIoredisMayWatchAtAnyNode`.

**Failed attempt.** Accepting only the `WATCH` unless a node had stopped still refused all of the client's blocks without one.

**Cost.** Where `Cluster` clients use the same node, one block per connection and shard can get `UNAVAILABLE`, if another connection uses `WATCH` in that shard and the standalone client either has `maintNotifications` disabled,
or has RESP2 and connects just before a `Cluster` of its host fetches the map. A client with RESP3 and without notifications that sets `readOnly` is taken for a `Cluster`.
