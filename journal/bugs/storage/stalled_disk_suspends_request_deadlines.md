# A stalled disk left a node's clients without any reply

Status: partly fixed

**Found by** an independent check of disk faults (a model), on real processes.

**Symptom.** While a node's disk stalled for reads, a `SET` had no reply after 45 s. Its connection stayed open after the watchdog had fired.

**Cause.** The event loop read a tombstone, and blocked. The deadline of every submitted request is a timer of that loop.

**Fix.** While the watchdog's probe waits for the loop, it refuses the clients' expired requests that the loop has not taken. Those were certainly not applied. When it fires after 30 s, it closes the connections.

**Remaining.** The reads are still on the loop. A request that the loop had taken before it blocked gets no reply, and neither do later ones on its connection, until the stall ends or that connection is closed.

**Test.** `TestClientsOfABlockedLoopGetRefusalsAtTheirDeadline` and `TestWatchdogReportsOnlyABlockedLoop`. `TestRequestThatABlockedLoopHasTakenEndsAtItsDeadline` is expected to fail.

**Cost.** The first refusals can come 2.2 s after the loop has blocked.
