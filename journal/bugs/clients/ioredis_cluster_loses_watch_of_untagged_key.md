# A cluster client lost the WATCH of a key without a hash tag

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** Counters summed to 1,940 after 1,946 acknowledged increments, when a node was removed.

**Cause.** A `WATCH` in the shard `default` ended [the check for a lost `WATCH`](ioredis_cluster_loses_watch_when_node_is_added.md), although the client had
not changed its map yet.

**Fix.** In that shard, each `WATCH` renews the check instead.

**Test.** `TestWatchWithoutAHashTagDoesNotEndTheCheck`.

**Cost.** For a minute after a change, one block without `WATCH` in `default` can fail after each `WATCH` of its connection.
