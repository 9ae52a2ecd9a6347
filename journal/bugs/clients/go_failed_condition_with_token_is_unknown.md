# With a token, the Go client reported a false condition as an unknown outcome

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** Every false `Require` condition returned `ErrOutcomeUnknown` with `WithToken`.

**Cause.** Every `EXECABORT` counted as a refusal that says nothing about earlier attempts.

**Fix.** A failed condition is final, because the shard stores it under the token.

**Test.** `TestFailedConditionWithATokenHasAKnownOutcome`.

**Cost.** None.
