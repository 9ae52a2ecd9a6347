# A redis-py cluster's blocks stay at a dead node

Status: documented limit

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** 70 s after a node was killed, a client that sent only `pipeline(transaction=True)` without retries still failed in 4 of 8 shards, as with 50749f6.

**Cause.** `_reinitialize_on_error` in `cluster.py` of redis-py 7.4 fetches the map at every fifth error of one pipeline object. Without retries, each object sees one.

**Fix.** No node can make it fetch the map: the affected blocks reach none, and a `MOVED` would fail a valid block of another slot. The guide tells applications to call `nodes_manager.initialize()` after such an error,
which worked for a killed and a paused node (one run each).

**Test.** `test/knownbugs/testdata/redis_py_cluster_blocks_stay_at_dead_node.py`, which is expected to fail.

**Cost.** None.

**Outcome.** It [shows on Valkey too](../../client-contract.md#bugs-of-the-clients), so the clients guide states it, and the server has no code for it.
