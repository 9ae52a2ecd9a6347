# A subscription lost messages without an error

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** An application that was outside `Receive` during a stop lost 59 messages and saw no error.

**Cause.** go-redis reconnects inside a failed `Ping` or `Subscribe`, and the receiver learns nothing.

**Fix.** Writes to a subscription's connection never fail. They close it, so that the next read reports the gap.

**Test.** `TestSubscriptionReportsAGapOutsideReceive`.

**Cost.** A subscription fails over only when the application receives.
