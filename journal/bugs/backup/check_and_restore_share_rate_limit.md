# A throttled check slowed a restore twentyfold

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** A restore of 3 MB took 31 s beside a check with a low `--max-rate`.

**Cause.** Both verified through one throttle, whose rate was that of its last task.

**Fix.** Jobs that can run together have their own throttles.

**Test.** `TestSlowVerificationDoesNotDelayARestore`.
