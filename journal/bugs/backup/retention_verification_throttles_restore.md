# The verification before a deletion slowed a restore

Status: fixed

**Found by** an independent check of the fixes of backups (a model).

**Symptom.** A restore of 3 MB took 32 s beside a schedule with `--keep` and a low `--max-rate`. This was never released.

**Cause.** That verification used the throttle of restores.

**Fix.** It has its own.

**Test.** `TestSlowVerificationDoesNotDelayARestore`.
