# An ioredis 5 Cluster gets retained shard messages twice

Status: fixed

**Found by** an independent check of the fixes in the Redis server (a model), on real processes.

**Symptom.** A node returned, and the client fetched the map over 3 s later. With 30 ms more delay to the previous owner than to the new one, it got 9 to 12 messages twice, in three of three runs. With 0 or 5 ms it got none.

**Cause** (from the code). It is a regression of the [retention](ioredis_5_misses_shard_messages_when_node_returns.md). By then neither node filters, and both deliver until the repeated `SSUBSCRIBE` reaches the previous owner.

**Fix.** None was attempted. The new owner cannot tell which connection of another node belongs to the same client. The retention stays, because each client of that test missed about 3,000 messages without it.

**Test.** `test/knownbugs/testdata/ioredis_5_gets_retained_shard_messages_twice.py` is expected to fail.

**Outcome.** With [one table of libraries](../../client-contract.md), this client has a constant slot map. `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script.
