# A Socket.IO server exits during a failover

Status: open

**Found by.** An independent check of the client libraries (a model).

**Symptom.** With the Streams adapter and `connectionStateRecovery`, a server's process exited with `UNKNOWN write may have been applied` when another region was killed.

**Cause.** The adapter's `persistSession` ignores the promise of its `SET`, and Node.js exits at an unhandled rejection. A failover takes longer than a command's deadline.

**Why it is open.** The error is true, and withholding it would break the deadline on which other libraries rely. The defect is the adapter's.

**Workaround.** A handler for `unhandledRejection`, as the guide now says.
