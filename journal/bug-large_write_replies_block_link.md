# One small pipeline cuts a region off from all shards of a leader node

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Plain use, no fault, `link_mbit_s` correct (20). One client in singapore sends one pipeline of about 10 kB to a shard led in tokyo: 300 `GET`s of a
200 kB value, then one `INCR`.

**Symptom.** The pipeline ends after 1.8 s. For 22.6 s more, no write from singapore to an unrelated shard led in tokyo succeeds. In an earlier run, reads of
that shard failed for as long, with `TRYAGAIN ... the catalog is unavailable`. The outage is the queue (up to 64 MiB per peer) divided by the link's rate, so it
exceeds 5 s up to about 100 Mbit/s for one pair of nodes.

**Cause.** internal/redis/server/shard_queue.go:68 submits every read that a write follows as a write, so it bypasses the read window. `sendReply`
(internal/router/server.go:112) checks for a full link only for `ClassRead`. The results enter the `ClassReplication` queue, ahead of the log entries, probes
and write replies of all shards, and stay there long after their deadline. The write window counts only payloads (internal/replication/replica/window.go:25).

**Same mistake.** Every forwarded write with a large result (`GETEX`, `SET ... GET`, `SPOP`, `ZPOPMIN`, a `MULTI` block with a read, a repeated `ONCE` block),
and `relayReply`. From reading, not run on a capped link.

**Proposed fix, not checked.** Send results above `maxSmallResultBytes` on `ClassRead` or their own class, and when that link is full reply "applied, result
lost" without the bytes. Count the shard's average result size in the write window.

**Test.** `test/knownbugs/testdata/large_write_replies_block_link.py`, which is expected to fail. No fix has been attempted.
