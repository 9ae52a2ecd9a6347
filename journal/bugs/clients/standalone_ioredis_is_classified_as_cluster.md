# A standalone ioredis client with RESP2 got MOVED for WATCH

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With `readOnly`, or with `CLUSTER INFO` as its first command, 21 of 30 `WATCH` commands failed. No release had this bug.

**Cause.** The node took both for [the handshake of a `Cluster`](ioredis_cluster_loses_watch_in_planned_restart.md).

**Fix.** With RESP2, only a connection that has sent `READWRITE` gets `MOVED` for a slot that was never its node's.

**Test.** `TestStandaloneIoredisWithRESP2WorksBesideAFetch`.

**Cost.** Such a client can still get one `MOVED` for a read when its node loses a slot, and one refused block per shard. A `Cluster` with RESP2 keeps using its first master for a lost node's slots,
and can lose a `WATCH` there if it fetches the map before the block, over a minute after the last change (reasoned).
