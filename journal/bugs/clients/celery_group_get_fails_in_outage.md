# With the guide's Celery backend, a group's get() fails in an outage

Status: fixed

**Found by** an independent check of the guide's modules (a model), on real processes.

**Symptom.** A group's `get()` raised `UNAVAILABLE` while its region was cut off, instead of retrying.

**Cause.** redis-py prefixes the errors within a pipeline, and the module tested the start of the text.

**Fix.** It ignores that prefix.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/check_pipeline_errors.py`.
