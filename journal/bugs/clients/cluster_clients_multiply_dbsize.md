# Cluster clients multiply DBSIZE by the region's number of nodes

Status: partly fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** `DBSize` of go-redis's `ClusterClient` returned 20 for 10 keys, in a region with two nodes. So did GLIDE's cluster client.

**Cause.** Such a client adds the replies of all primaries, and every node counts the whole shard. No number suits both it and a standalone client, and their connections send the same commands.

**Fix.** A node that has given go-redis or GLIDE a slot map with several nodes refuses a plain `DBSIZE` from those libraries, which fails the client's call. The error names `DBSIZE SHARD default`.

The first fix kept that mark in memory, so the sum returned after the node's restart, until the client fetched another map. The mark is now also a file in the data directory.

**Cost.** Their standalone clients get that error too, at a node that a cluster client has ever used, until an operator deletes the file. The first such slot map waits for a sync.

**What remains.** The sum is still wrong for a client that sends no library name. It also is if the node that gave it the map has lost its disk and kept its address, until the client fetches another.

**Why no fix exists.** In both cases, a node gets a new connection with the same bytes as that of a standalone client, whose `DBSIZE` must be the whole count. The cluster client needs 0 or an error from all nodes but one.
The slot map can come from another node, or from a lost disk's boot. Any rule that covers those cases thus refuses standalone clients at nodes that no cluster client has used: `redis-cli` in the first, and go-redis and GLIDE in the second.

**Tests.** `TestPlainDBSizeIsRefusedOnceASummingLibraryHasFetchedTheSlotMap`, `TestPlainDBSizeOfAClusterClientIsRefusedAfterARestart`, which fails without the file, and the expected failure `TestPlainDBSizeOfAnUnnamedClusterClientIsRefused`.
