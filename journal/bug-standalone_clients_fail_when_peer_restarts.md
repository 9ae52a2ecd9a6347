# Standalone clients are delayed and refused when another node restarts

Status: open

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** Standalone node-redis clients used only keys without a hash tag, and one had used `WATCH`. At another node's stop and at its return, a `GET` took 0.7 s, and one block of each client got `UNAVAILABLE`. No release had this bug.

**Cause.** A node recognizes a standalone client by a request for another node's slot, but not in the shard `default`. The connection thus gets a cluster client's delay and [check for a lost `WATCH`](bug-ioredis_cluster_loses_watch_of_untagged_key.md).

**Fix.** None was attempted. The slot of the first key could serve in that shard. But a cluster client can send keys of several slots to one node, and one that is then taken for a standalone client loses updates.

**Test.** `test/knownbugs/testdata/standalone_clients_fail_when_peer_restarts.py`, which is expected to fail.

**Cost.** None.
