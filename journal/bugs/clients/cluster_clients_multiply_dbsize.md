# Cluster clients multiply DBSIZE by the region's number of nodes

Status: partly fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** `DBSize` of go-redis's `ClusterClient` returned 20 for 10 keys, in a region with two nodes. So did GLIDE's cluster client.

**Cause.** Such a client adds the replies of all primaries, and every node counts the whole shard. No number suits both it and a standalone client, and their connections send the same commands.

**Fix.** A node that has given go-redis or GLIDE a slot map with several nodes refuses a plain `DBSIZE` from those libraries, which fails the client's call. The error names `DBSIZE SHARD default`.

**Cost.** Their standalone clients get that error too, at a node that a cluster client uses.

**What remains.** The sum is still wrong for a client that sends no library name, and after a restart of the node that gave it the map, until it fetches another.

**Why no fix exists.** In both cases, a node gets a new connection with the same bytes as that of a standalone client, whose `DBSIZE` must be the whole count. The cluster client needs 0 or an error from all nodes but one.
The slot map can come from another node, or from an earlier boot. Any rule that covers those cases thus refuses standalone clients too: `redis-cli` in the first, and go-redis and GLIDE in the second.
A stored mark for the second case is untried. It would keep refusing their standalone clients after the last cluster client has gone.

**Tests.** `TestPlainDBSizeIsRefusedOnceASummingLibraryHasFetchedTheSlotMap`, and the expected failure `TestPlainDBSizeOfAnUnnamedClusterClientIsRefused`.
