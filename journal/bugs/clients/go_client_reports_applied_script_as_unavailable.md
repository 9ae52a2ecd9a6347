# The Go client reported an applied script as not applied

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** A script changed a key and returned an error that started with `UNAVAILABLE`. The call took 20 s and returned `ErrUnavailable`.

**Cause.** The client classified the errors within the reply to `EXEC` as refusals of the node.

**Fix.** Once any command of a block has succeeded, which `ONCE` does in every executed write, no error of that block is a refusal. That also covers `NOPERM`, `NOAUTH` and `EXECABORT`, which gave `ErrOutcomeUnknown` with a token.

**Test.** `TestErrorOfAnAppliedScriptIsItsReply`.

**Cost.** None.

**Limits.** A read-only script has no `ONCE`, so its error equals a refusal on the wire. The client repeats it, and `ErrUnavailable` is true of a read.
