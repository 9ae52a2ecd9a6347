# An ioredis 5 Cluster misses shard messages when a node returns

Status: open

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** Without `slotsRefreshInterval`, ioredis 5.11.1 missed the messages of the moved channels for over 3 s. With `slotsRefreshInterval: 1000` or version 6, it missed none. 50749f6 lost none.

**Cause.** The previous owner [ends a moved subscription](bug-ioredis_cluster_gets_shard_messages_twice.md), and its `sunsubscribe` push makes version 6 fetch the map. Version 5 ignores the push.
By the timing, it subscribes again only after the node has closed its connection.

**Fix.** None was attempted. The previous owner could keep delivering to version 5 until that repeats a subscription. But a client whose channels have all moved repeats none there, and would get each message twice for good.

**Test.** `test/knownbugs/testdata/ioredis_5_misses_shard_messages_when_node_returns.py`, which is expected to fail.

**Cost.** None.
