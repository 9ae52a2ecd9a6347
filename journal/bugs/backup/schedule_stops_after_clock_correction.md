# The schedule stopped after cluster time had been ahead

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** No backup started for as long as the error had been, and their age was negative, so no alert fired.

**Cause.** The next start, and the start of each later job, followed from the wrong time.

**Fix.** A backup is also due if the next start is more than an interval away, and a job records its start apart from its id. Ids still ascend from the wrong time.

**Test.** `TestScheduleContinuesAfterAClockCorrection`.
