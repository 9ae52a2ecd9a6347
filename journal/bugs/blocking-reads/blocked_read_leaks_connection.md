# A closed connection with a blocked read was never released

Status: fixed

**Found by.** An independent check of limits and overload (a model).

**Symptom.** Clients sent `XREAD BLOCK 0` and 16 KiB of further commands, and disconnected. Their connections stayed, until the node refused all new ones.

**Cause.** A blocked read noticed a disconnect only by reading, and did not read into a full buffer.

**Fix.** It also polls the socket for its peer's end (`POLLRDHUP`) or a failure. The commands behind it no longer run after a disconnect. If the input also fills the kernel's buffers, the end cannot arrive,
and TCP keepalive reports it once the client's kernel has given up (reasoned, not tested). On macOS the poll uses `POLLHUP`, also untested.

**Test.** `TestBlockedReadNoticesDisconnectBehindUnreadInput`.

**Cost.** One system call per renewal.
