# The Go client retried a local error for 20 s

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** `GetToBuffer` with too small a buffer returned `ErrUnavailable` after 20 s.

**Cause.** The error counted as a failed connection.

**Fix.** It is final, like a failure to parse a number in a reply.

**Test.** `TestSmallBufferIsAFinalError`.

**Failed and rejected attempts.** Retrying only known network errors was rejected: an unknown error would then end a write that may have been applied without
saying so.

**Cost.** None.
