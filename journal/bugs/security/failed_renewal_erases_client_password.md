# A failed renewal erased the client password

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** Failed writes left all three password files empty, and a repeated renewal exited with 0.

**Cause.** The files were truncated in place, and an empty password was accepted.

**Fix.** Each file is synced and renamed into place, and an empty password is refused.

**Test.** `TestRenewalTruncatesNoFile` and `TestRenewalRefusesAnEmptyPassword`.

**Cost.** None.
