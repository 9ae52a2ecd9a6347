# Cluster clients multiply DBSIZE by the region's number of nodes

Status: partly fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** `DBSize` of go-redis's `ClusterClient` returned 20 for 10 keys, in a region with two nodes. So did GLIDE's cluster client.

**Cause.** Such a client adds the replies of all primaries, and every node counts the whole shard. No number suits both it and a standalone client, and their connections send the same commands.

**Fix.** A node that has given go-redis or GLIDE a slot map with several nodes refuses a plain `DBSIZE` from those libraries, which fails the client's call. The error names `DBSIZE SHARD default`.

**Cost.** Their standalone clients get that error too, at a node that a cluster client uses.

**What remains.** The sum is still wrong for a client that sends no library name, and after a restart of the node that gave it the map, until it fetches another. Refusing all unnamed clients would break `redis-cli`.

**Tests.** `TestPlainDBSizeIsRefusedOnceASummingLibraryHasFetchedTheSlotMap`, and the expected failure `TestPlainDBSizeOfAnUnnamedClusterClientIsRefused`.
