# A stall of the machine closed healthy peer connections

Status: fixed

**Symptom.** `TestBulkMessagesOverflowIntoLanesAndStayInOrder` failed in 2 of 900 runs on a busy host, because a message never arrived.

**Cause.** A sender closes its connection and drops its queue when no acknowledgement arrives for 1 s. That second included any time in which the machine did not run.
A last read made up only for the part of a stall that lay beyond the deadline. A stall that ended just at the deadline therefore left the acceptor 20 ms.
Every service repeats lost messages, so this cost time and no data.

**Fix.** The timeout has two parts. The second one, of 500 ms, starts only when the process sees the first one end. One stall now leaves at least 500 ms, and a dead
connection is detected as early as before. Heartbeat connections keep one part, because a second one would need a timer on idle nodes.

**Test.** `TestStallDoesNotConsumeAckTimeout` failed before the fix. With the test process stopped for 0.95 to 1.05 s after every 0.6 s, the unchanged lane test failed in 13 of 2,007
runs before the fix, and in 0 of 2,384 after it.

**Wrong guesses.** A race in the merger of the lanes, or in the event loop: without stalls, none of 14,000 runs failed, also with twelve processes on one core.

**What remains.** A thread that alone does not run for a second still loses its connection, as intended.
