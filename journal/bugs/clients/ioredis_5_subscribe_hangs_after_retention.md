# An SSUBSCRIBE of ioredis 5 hangs long after a node has returned

Status: fixed

**Found by** an independent check of the fixes in the Redis server (a model), on real processes.

**Symptom.** Clients without `commandTimeout` and `slotsRefreshInterval` subscribed to new channels 11 s after a node had returned. 7 of 20 still waited after 13 s, in each of three runs.
Before the [retention](ioredis_5_misses_shard_messages_when_node_returns.md), 0 to 2 did.

**Cause** (from the code). The retention leaves the client with its outdated map. Its other connections get `MOVED`, and version 5 never settles that command.

**Fix.** None was attempted. The retention stays, because it prevents lost messages.

**Test.** `test/knownbugs/testdata/ioredis_5_subscribe_hangs_after_retention.py` is expected to fail.

**Outcome.** With [one table of libraries](../../client-contract.md), this client has a constant slot map. `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script.
