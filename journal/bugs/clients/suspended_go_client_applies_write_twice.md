# A suspended application applied a write twice

Status: fixed

**Found by** an independent check of clients and commands (a model).

**Symptom.** After a suspension of 11.5 minutes, 4,222 acknowledged increments gave a counter of 4,224.

**Cause.** The retries were limited from the first failure on. A suspension during the first attempt did not count, so the client repeated a write whose token
had expired.

**Fix.** No attempt of a write starts more than 5 minutes after the call, on either clock, and an attempt's deadline counts from that check. A suspension can
still fall between the last check of that deadline and the system call that sends a retry.

**Test.** `TestWriteIsNotRepeatedAfterASuspensionInItsFirstAttempt`.

**Cost.** Such a write returns `ErrOutcomeUnknown`.
