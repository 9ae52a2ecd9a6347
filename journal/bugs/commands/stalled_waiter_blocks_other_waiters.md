# One stalled waiter stops the deliveries to all waiters of its key

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** While the client buffers were half full, a waiter with an unread reply delayed the next waiter by 26 s.

**Cause.** The check for a disconnect read from the socket, which first waits for capacity. The queue waited for that released waiter without a limit.

**Fix.** With unsent replies, the check only polls the socket. The queue waits for its released waiters for at most the command deadline.

**Test.** `TestStalledWaiterDelaysNoOtherWaiter`.
