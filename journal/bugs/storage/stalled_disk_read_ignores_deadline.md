# A read from a stalled disk ignored its deadline

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** A read of an uncached key got no reply for 31 s, until the node exited.

**Cause.** The connection's goroutine blocked in `pread`.

**Fix.** At the deadline, the server's monitor replies `UNAVAILABLE` and continues the connection on a new goroutine, which submits its reads until the old one
returns. The first reads of `WATCH`, `XREAD BLOCK` and `XTAIL` run on their own goroutine, and are submitted after a quarter of the deadline.

**Test.** `TestStalledDirectReadIsAnsweredByTheDeadline`.

**Failed and rejected attempts.** Submitting every read that misses the cache would slow all reads of cold data.

**Cost.** Two atomic writes and a copy of the request per direct read (not measured). A read that computes for longer than the deadline now fails too.
