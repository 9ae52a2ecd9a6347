# One forbidden tail ended all tails of a Go client

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** 20 permitted tails ended with `NOPERM` after one more call had named a forbidden key.

**Cause.** A node denies `XTAIL` with an ordinary reply, which has no tag. The client took that for a failure of the connection.

**Fix.** The client matches ordinary replies to its commands by their order, so any refusal of `XTAIL` ends only that tail.

**Test.** `TestForbiddenTailEndsNoOtherTail`.

**Cost.** None.
