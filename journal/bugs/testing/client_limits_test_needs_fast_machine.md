# The test of the client limits timed out on a busy machine

Status: fixed

**Symptom.** `TestStatusNamesExhaustedClientLimits` once waited a minute for the warning `client_buffers_full`.

**Cause.** All 100 connections requested large values and read no reply. The kernel took about 4 MB of each connection's replies, so the node had to produce about 700 MB
before it buffered the 268 MB of the warning. On a slow machine the stall timeout closed the first connections after 30 s, and most reads ended at their deadline with a
short error. The node behaved as documented, and the state that the test waits for never arose.

**Fix.** Six connections fill the buffers, and the other 94 only use up the connection limit. The assertions and their timeout are unchanged.

**Test.** With the nodes stopped for 200 of every 210 ms, the old test timed out in 2 of 3 configurations. The new one passed twice in each of those two.

**Wrong guesses.** A remote leader alone, and pauses of 2 s alone, did not reproduce it.
