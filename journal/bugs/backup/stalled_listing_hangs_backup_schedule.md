# One stalled listing hung a backup job and its schedule

Status: fixed

**Found by** an independent check of object stores (a model).

**Symptom.** The job ran forever, and no later one started.

**Cause.** Only uploads and reads had a timeout.

**Fix.** Each page of a listing, and every other call, has one.

**Test.** `TestStalledPageTimesOut`.
