# A blocked read outlasted the refusal of paused input

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** During a pause, a client sent `XREAD BLOCK 2000` and 600 writes of 1 KB. The node applied 472 of them, over a newer value.

**Cause.** [The second for the input in the client's kernel](../commands/busy_connection_refuses_writes_after_pause.md) also passed while a full receive buffer kept that input there.

**Fix.** That second restarts at each read that finds 32 KiB unread, for up to 4 MiB of input. What the socket holds after it is refused too.

**Not changed.** An empty socket ends the refusal at once. The rest of a distant client's large pipeline can arrive after that (reasoned).

**Test.** `TestInputBehindAFullReceiveBufferIsRefusedAfterAPause`.

**Cost.** After a pause, a connection that always has 32 KiB unread gets `UNAVAILABLE` for about 4 MiB more of writes. Each read during the refusal takes one more system call (both reasoned).
