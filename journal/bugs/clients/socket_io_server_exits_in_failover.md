# A Socket.IO server exited during a failover

Status: documented limit

**Found by** an independent check of the client libraries (a model).

**Symptom.** With the Streams adapter and `connectionStateRecovery`, a server's process exited with `UNKNOWN write may have been applied` when another region
was killed.

**Cause.** The adapter's `persistSession` ignores the promise of its `SET`, and Node.js exits at an unhandled rejection. A failover takes longer than a
command's deadline.

**Fix.** A `SET` of ioredis or node-redis whose key contains `sio:session:` has a deadline of 8 s. Neither library has a reply timeout by default.

**Tests.** `TestSessionWriteOutlastsAFailover`, `TestFailedSessionWriteIsAnError`.

**Cost.** During a failover, the later replies of that connection wait too.

**Rejected attempt.** The adapter's `SET` was recognized by the first bytes of its value, and its failure was answered with a simple string. The server then survived any outage,
but both libraries report a simple string as success, so a write that was not stored looked acknowledged. A failed write must be an error.

**What remains.** The `SET` fails in an outage of over 8 s, and with another `sessionKeyPrefix` after 1.8 s. If the connection closes, the library itself rejects it.
`test/knownbugs/testdata/socket_io_server_exits_in_failover.py` shows the first case, and `socket_io_server_exits_in_failover.node_crash.py` the closed connection, with the
Streams adapter 0.3.1 and ioredis 6.2.0. `broadcast` in `dist/index.js` of the Redis adapter 8.3.0 also discards the promise of `publish`, which a node refuses on a full link.
That error remains, because it is the only sign of a lost message. Both need a handler for `unhandledRejection`.

**Outcome.** It [shows on Valkey too](../../client-contract.md#bugs-of-the-clients). The longer deadline and its two tests are deleted, so a server needs the handler in a failover too.
