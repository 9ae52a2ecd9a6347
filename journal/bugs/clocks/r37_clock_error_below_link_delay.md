# With bounded clocks, an error below the link delay causes stale reads

Status: open

**Found by** the project's own analysis (a model).

**Symptom.** With the setting [`bounded-clocks`](../../../docs/operations/bounded-clocks.md), which is off by default, a time source reports too small an error bound. A read at that node misses a write that another node has shown.

**Cause.** A holder ignores an entry until its own clock reaches the entry's visibility time. Heartbeats contradict a wrong clock only if its error exceeds both bounds and the one-way delay.

**Why no fix exists.** Take a history with correct clocks. Shift all events of one node later by *e*, and set its clock back by *e*. Its incoming messages then take *e* longer, and its outgoing ones *e* less,
which is possible while *e* is below each one-way delay. Every node sees the same timestamps and round trips in both histories, and the time source reports the same bound. So no exchange of messages detects the error.
In the first history the node must serve the old value without waiting, which is the setting's only effect. In the second, that reply comes *e* later, and can be stale.

A known minimum of each one-way delay would shrink the undetected range, but nodes can measure only round trips. Widening each bound by the one-way delay is safe, but a read then waits for about a round trip again,
as it does without the setting.

**Review** by an independent check (a model), from the code. The argument holds. `checkBoundedClock` already refuses every reply that is not between a heartbeat's departure and its return, which is all that a round trip proves.
The shifted history needs only the node's outgoing delays to exceed *e*, so its nearest peer with a bound sets the limit. A second time source is a further input, but is just another bound that must be trusted, and `chronyd` already combines its sources.

**Test.** `TestClockErrorBelowLinkDelayCausesNoStaleRead` is expected to fail with an error of 20 ms and a reported bound of 1 ms. Its control without an error serves no stale read.

**Workaround.** Leave the setting off unless you trust the time servers.
