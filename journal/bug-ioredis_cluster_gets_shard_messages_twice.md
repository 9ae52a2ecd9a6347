# Ioredis cluster gets shard messages twice

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** An ioredis 6.2 `Cluster` with the documented options and `shardedSubscribers`, which also reads keys. A node is added to its region. No fault. A
node that is paused for a while and returns had the same effect in a load run.

**Symptom.** 20 s later, each `SPUBLISH` on the 10 moved channels of 20 is delivered twice; 3 of 3 runs. Control (no added node): once each. In the load run the
duplicates lasted until its end, 60 s later.

**Cause.** Valkey sends `sunsubscribe` and ends the shard subscriptions of a slot that moves. ioredis relies on that: `ClusterSubscriberGroup._resubscribe`
subscribes at the new owner and never unsubscribes at the old one. sunkv keeps the old subscription (internal/redis/server/subscribe.go:86 has no link to the
slot map), so both nodes deliver.

**Same mistake (from the code).** node-redis drops its listeners without `SUNSUBSCRIBE`, so `SPUBLISH` and `SHARDNUMSUB` count too many, and messages are sent
twice.

**Proposed fix, not checked.** On connections of a cluster client (ioredis names them `ioredis-cluster(ssubscriber)`), end the shard subscriptions of slots that
leave the node, with the `sunsubscribe` push. Standalone connections must keep theirs.

**Test.** `test/knownbugs/testdata/ioredis_cluster_gets_shard_messages_twice.py`, which is expected to fail. No fix has been attempted.
