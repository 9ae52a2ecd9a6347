# A tail of the default user survives AUTH as another user

Status: fixed

**Found by** an independent check of access control (a model), on real processes.

**Symptom.** After `XTAIL` as `default`, `AUTH` as a user without access succeeded, and the connection received the stream's next entry.

**Cause.** The check of permissions recorded the tail, and the default user skips it.

**Fix.** `XTAIL` records it.

**Test.** `TestTailOfTheDefaultUserPreventsAChangeOfUser`.
