# The guide's Socket.IO adapter loses a quiet server's broadcasts

Status: fixed

**Found by** an independent check of the guide's modules (a model), on real processes.

**Symptom.** 3 of 10 servers that had read no broadcast yet lost their own one during a planned restart of their node.

**Cause.** The library reads from `$` until its first entry, and the [guide's adapter](socket_io_recovery_loses_broadcasts.md) had made a server's own broadcasts depend on that read. For the same reason, `socketsLeave` could overtake an earlier broadcast.

**Fix.** The adapter reads the stream's last id before its first `XADD`, and starts from that. Joins, leaves and disconnects follow the stream's order too.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/socket-io-start.mjs`.
