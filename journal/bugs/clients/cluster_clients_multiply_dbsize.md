# Cluster clients multiply DBSIZE by the region's number of nodes

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** `DBSize` of go-redis's `ClusterClient`, in a region with two nodes and 10 keys in `default`.
- **Symptom:** 20. `dbsize()` of GLIDE's cluster client returned 20 too (one run). redis-py's cluster client asks one node, and returned 10.
- **Cause:** such a client adds the replies of all primaries, and every node counts the whole shard (internal/redis/command/key_statistics.go:19).
- **Repeated:** 3 of 3. Control (one node per region): exit 0.
- **Same mistake:** `scan_iter` of redis-py's cluster client, which is documented.
- **Untried fix:** document it beside `SCAN`, and recommend `DBSIZE SHARD name` through `Do`, which returned 10. A node cannot recognize the client, because its pooled connections have not fetched the slot map.

**Test.** `test/knownbugs/testdata/slow/cluster_clients_multiply_dbsize.py`.
