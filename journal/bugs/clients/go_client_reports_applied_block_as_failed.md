# An applied block returned a plain error

Status: fixed

**Found by** an independent check of the fixes to backups, security and the Go client (a model).

**Symptom.** With too small a `GetToBuffer` buffer, the block's writes returned that error although they were applied.

**Cause.** go-redis discards the remaining replies, and the error [had been made final](go_client_retries_small_buffer.md). No release had this bug.

**Fix.** A write whose reply cannot be converted returns `ErrOutcomeUnknown` at once.

**Test.** `TestUnreadableReplyOfAnAppliedBlockHasAnUnknownOutcome`.

**Cost.** None.
