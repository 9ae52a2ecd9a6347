# A Socket.IO server exited during a failover

Status: partly fixed

**Found by** an independent check of the client libraries (a model).

**Symptom.** With the Streams adapter and `connectionStateRecovery`, a server's process exited with `UNKNOWN write may have been applied` when another region
was killed.

**Cause.** The adapter's `persistSession` ignores the promise of its `SET`, and Node.js exits at an unhandled rejection. A failover takes longer than a
command's deadline.

**Fix.** A `SET` of ioredis or node-redis whose key contains `sio:session:` has a deadline of 8 s. Neither library has a reply timeout by default.
The adapter's own `SET` is also recognized with any key, by its `PX` and the first bytes of its encoded session. Its failure is a simple string with the error's text: that acknowledges nothing,
and rejects no promise. The user then gets a new session. With two of three regions killed, the server now keeps running.

**Tests.** `TestSessionWriteOutlastsAFailover`, `TestOnlyTheAdaptersSessionWriteFailsWithoutAnError`.

**Cost.** During a failover, the later replies of that connection wait too. A program of those libraries that copies such a value with `PX` must compare the reply with `OK`.

**What remains.** If the connection closes during that `SET`, the library itself rejects it, and no node has a part in that. `test/knownbugs/testdata/socket_io_server_exits_in_failover.py` shows this with the
Streams adapter 0.3.1 and ioredis 6.2.0. `broadcast` in `dist/index.js` of the Redis adapter 8.3.0 also discards the promise of `publish`, which a node refuses on a full link.
That error remains, because it is the only sign of a lost message. Both need a handler for `unhandledRejection`.
