# A failed WATCH hid the stored reply of ONCE

Status: fixed

**Found by.** An independent check of the commands (a model).

**Symptom.** A client repeated an applied block with its token. Its first `WATCH` got `UNAVAILABLE` and its second `OK`. `EXEC` replied null, after which a client takes a new token and applies the write again.

**Cause.** After a failed `WATCH`, the node reported a conflict by itself, without looking up the token.

**Fix.** `EXEC` gets `UNAVAILABLE` if the `WATCH` did, and otherwise `EXECABORT` with the cause. Neither claims anything about earlier attempts.

**Rejected.** Forgetting the failure at the next successful `WATCH`: the failure has discarded the earlier watches, so the block would run without them.

**Tests.** `TestOnceBlockAfterRepeatedWatchGetsAnError`, `TestFailedWatchAbortsExec`.

**Cost.** A program that ignores the error of `WATCH` gets an error instead of null.
