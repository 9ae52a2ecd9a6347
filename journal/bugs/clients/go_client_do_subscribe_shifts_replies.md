# After `Do("subscribe")`, commands got the replies of others

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** `MGet` returned a published message, and the next one the reply to the first.

**Cause.** The subscribed connection returned to the pool.

**Fix.** The client refuses all commands with further replies: the six subscription commands, `XTAIL` and `XUNTAIL`.

**Test.** `TestCommandsWithLaterRepliesAreRefused`.

**Cost.** None.
