# The Go client takes a timeout for a closed connection

Status: fixed

**Found by** a CI run, in which `TestBlockedReadLeavesOnlyASilentNode` failed.

**Symptom.** A blocked read stayed at a silent node for over a minute. Run alone, the test had not finished after 25 s in 28 of 40 runs.

**Cause.** When an attempt's context expires, the socket's deadline races with the callback that closes the connection. If the callback won, the error was
`net.ErrClosed`. A probe then did not count as timed out, and a request did not mark its region as silent.

**Fix.** `connectionPool.sendRequest` reports the context's error whenever it has closed the connection itself. Tails and subscriptions already keep the first
cause.

**Test.** `TestExpiredAttemptReportsATimeout` makes the callback win, and fails without the fix. The unchanged failover test passed in 30 of 30 runs of its
package.

**Cost.** None.
