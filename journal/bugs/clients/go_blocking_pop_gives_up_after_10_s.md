# The Go client's blocking pops gave up 10 s after their timeout

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** During a partition of 13 s, `BLPop` with a timeout of 1 s returned `ErrOutcomeUnknown` after 11 s, and its element was lost. The client promises to wait for `RetryTimeout`.

**Cause.** go-redis gives each typed blocking command a read timeout of its own timeout plus 10 s, whatever `ReadTimeout` and the context say.

**Fix.** The client sends every blocking command as a pipeline of one, which has only the context's deadline.

**Cost.** A few allocations per blocking command.

**Test.** `TestTypedBlockingPopOutlastsTheReadTimeoutOfGoRedis` fails without the fix.
