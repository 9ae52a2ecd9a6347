# Standalone clients are delayed and refused when another node restarts

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** Standalone node-redis clients used only keys without a hash tag, and one had used `WATCH`. At another node's stop and at its return, a `GET` took 0.7 s, and one block of each client got `UNAVAILABLE`. No release had this bug.

**Cause.** A node recognizes a standalone client by a request for another node's slot, but not in the shard `default`. The connection thus gets a cluster client's delay and [check for a lost `WATCH`](ioredis_cluster_loses_watch_of_untagged_key.md).

**Fix.** None. The cluster and standalone clients of node-redis send the same handshake.

**Failed attempt.** In the shard `default`, the first key's slot set `isStandalone`, and only for a single awaited command without an open `WATCH`. The slowest `GET` then took 32 ms, but the clients that send only blocks were still refused.
It also lost updates. 16 node-redis clusters read one key through each `nodeClient`, sent `WATCH`, and ran `cluster.multi()` after a node had stopped: 3 overwrote a newer value, against none without the change.
Counting blocks and pipelines too would misclassify more clients.

**Test.** `test/knownbugs/testdata/standalone_clients_fail_when_peer_restarts.py`, which is expected to fail.

**Cost.** None.

**Outcome.** The watch marks and the delays after a slot change gave way to [one table of libraries](../../client-contract.md). `TestSlotChangeDoesNotAffectASharedConnection` replaces the tests above.
