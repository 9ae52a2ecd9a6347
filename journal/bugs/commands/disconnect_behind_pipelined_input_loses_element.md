# A waiter that disconnects behind pipelined input takes an element

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** A client sent `BLPOP key 0` and a `SET` of 300 KB, and closed its connection. Its pop took an element that was pushed minutes later.

**Cause.** The node reads only 16 KiB behind a blocked command. The receive window closed, so the end of the stream stayed in the client's kernel.

**Fix.** A pop that has waited gets `UNAVAILABLE` once its socket has 32 KiB of unread input. The cost is that a connected client gets that error too. Buffering the input would only move the limit.

**Test.** `TestWaiterWhoseInputCanHideItsCloseTakesNoElement`.
