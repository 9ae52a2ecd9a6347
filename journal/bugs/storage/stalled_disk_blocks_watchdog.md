# A stalled disk blocked the watchdog

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A disk stalled for reads and writes. After 60 s its node still accepted clients, answered none, and had logged nothing.

**Cause.** The event loop reads tombstones and log entries itself, and was blocked in such a read. The watchdog was a timer of that loop.

**Fix.** A second watchdog runs outside the loop. After 30 s without a callback, the node closes its ports and exits with status 1. The reads remain on the
loop.

**Test.** `TestOnlyLastingBlockOfEventLoopStopsNode` covers the watchdog. The exit was checked on real processes with a stalled loop device.

**Cost.** One callback every 2 s.
