# Stalled disk read ignores deadline

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** A lease holder's disk stalls for reads and writes (a loop device whose backing server is paused; the project's `fsfreeze` test stalls only writes).
Before the lease ends, a client of that node reads an uncached key.

**Symptom.** No reply for 31 s, and then a closed connection, when the node exits. Another node leads after 2 s, and a new connection to the same node is then
served at once.

**Cause.** `Server.tryRead` (internal/redis/server/reply_memory.go:59) calls `Host.TryRead` (internal/replication/multiraft/reads.go:45) on the connection's
goroutine. It blocks in `pread` (pebblestore/disk_read_linux.go, `readDisk`), where no deadline applies. It also holds a `directReads` permit.

**Proposed fix, not checked.** Make the direct path fail at a cache miss that would block, and take the queued path, which has a deadline; or let a timer write
the error reply.

**Test.** `test/knownbugs/testdata/stalled_disk_read_ignores_deadline.py`, which is expected to fail. No fix has been attempted.
