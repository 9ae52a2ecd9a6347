# A leftover WATCH caused CROSSSLOT after a slot change

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** After a change of the slot map, a cluster client got `CROSSSLOT` for a `WATCH` or a block within one shard.

**Cause.** The block of an earlier `WATCH` had gone to the slot's new owner, so the old connection still watched that shard. Such a watch also exempted a later block of its shard from
[the check for a lost `WATCH`](ioredis_cluster_loses_watch_when_node_is_added.md).

**Fix.** If the map has changed since the `WATCH`, the error is `UNAVAILABLE`, and the block is checked like one without a `WATCH`.

**Tests.** `TestLeftoverWatchOfAnotherShardCausesARetryableError`, `TestLeftoverWatchDoesNotHideALostOne`.

**Rejected.** Discarding the old watch silently would run the block of a client that has really watched two shards.

**Cost.** The application must still retry once. A block whose `WATCH` precedes a change can be refused although both reached the same node.
