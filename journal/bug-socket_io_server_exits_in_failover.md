# A Socket.IO server exited during a failover

Status: partly fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** With the Streams adapter and `connectionStateRecovery`, a server's process exited with `UNKNOWN write may have been applied` when another region
was killed.

**Cause.** The adapter's `persistSession` ignores the promise of its `SET`, and Node.js exits at an unhandled rejection. A failover takes longer than a
command's deadline.

**Fix.** A `SET` of ioredis or node-redis whose key contains `sio:session:` has a deadline of 8 s. Neither library has a reply timeout by default. A longer
outage, another `sessionKeyPrefix` or a failed `PUBLISH` still needs a handler for `unhandledRejection`: the adapter offers no reply that reports a failure
without ending the process.

**Test.** `TestSessionWriteOutlastsAFailover`.

**Cost.** During a failover, the later replies of that connection wait too.

**Expected failure.** `test/knownbugs/testdata/socket_io_server_exits_in_failover.py` shows the remainder with the Streams adapter 0.3.1, `connectionStateRecovery`, a standalone ioredis 6.2.0, and two of three regions killed.
`persistSession` in its `dist/adapter.js` discards the promise of `SET`, and `broadcast` in `dist/index.js` of the Redis adapter 8.3.0 that of `publish`. Without a quorum, a node has three choices. An error rejects the promise.
`OK` acknowledges a write that is not saved. Silence blocks the connection's later replies for the whole outage, although each command has a deadline.
