# New standalone connections could run no block for a minute

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** For 61 s after another node was killed, the first block of every new node-redis client got `UNAVAILABLE` in a shard with a recent `WATCH`. No release had this bug.

**Cause.** [The check for a lost `WATCH`](ioredis_cluster_loses_watch_when_node_is_added.md) covered every connection that started within a minute after a change.

**Fix.** A node-redis cluster connects as soon as it learns of a node. Its connections are checked only if they start within 3.7 s after a change, or within 10 s at a node that has itself returned. The blocks then succeeded after 5 s.

**Test.** `TestLateConnectionOfNodeRedisIsNotChecked`.

**Rejected.** Checking only the slots that a node has gained: across a cut link, another node can have served its slots without its knowledge.

**Cost.** With `minimizeConnections`, a block that follows its `WATCH` by several seconds can miss the check (reasoned). An ioredis client without notifications keeps the minute, because a `Cluster` connects late; its retry on the same connection succeeds.
