# A stalled disk left a node's clients without any reply

Status: fixed

**Found by** an independent check of disk faults (a model), on real processes.

**Symptom.** While a node's disk stalled for reads, a `SET` had no reply after 45 s. Its connection stayed open after the watchdog had fired.

**Cause.** The event loop read a tombstone, and blocked. The deadline of every submitted request is a timer of that loop.

**Fix.** While the watchdog's probe waits for the loop, it refuses the clients' expired requests that the loop has not taken. Those were certainly not applied. It also ends the expired ones that the loop has taken, a write with `UNKNOWN`. When it fires after 30 s, it closes the connections.

**Test.** `TestClientsOfABlockedLoopGetRefusalsAtTheirDeadline`, `TestRequestThatABlockedLoopHasTakenEndsAtItsDeadline` and `TestWatchdogReportsOnlyABlockedLoop`.

**Cost.** The first refusals can come 2.2 s after the loop has blocked. A pop still waits for its result. Each submitted request takes an allocation and two more locks, which was not timed.
