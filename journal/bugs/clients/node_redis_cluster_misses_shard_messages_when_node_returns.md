# A node-redis cluster misses shard messages when their slot moves

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** When a node returned, each moved channel missed 250 ms of messages: 138 of about 7,000, as with 50749f6.

**Cause.** `#handleSmigrated` in node-redis 6.4 calls `removeShardedPubSubListenersForSlots` at the old node before it subscribes at the new one, and that takes a round trip to the other regions.

**Fix.** None was built. [An overlap as for ioredis](ioredis_cluster_misses_shard_messages_when_node_is_added.md) is impossible, because the client has no listener in that interval. The new node would have to replay messages from before the
`SSUBSCRIBE`, without knowing which ones the client has got, or whether it is a new subscriber; that repeats messages. Any of the client's connections can bring the push, so omitting it for subscribers changes nothing. Omitting it for
all would keep every node-redis client from returning to a restarted node. Use a standalone client for subscriptions.

**Test.** `test/knownbugs/testdata/node_redis_cluster_misses_shard_messages_when_node_returns.py`, which is expected to fail.

**Cost.** None.

**Outcome.** With [one table of libraries](../../client-contract.md), this client has a constant slot map. `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script.
