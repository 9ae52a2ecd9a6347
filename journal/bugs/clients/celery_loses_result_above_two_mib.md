# A Celery task with a result above 2 MiB stays PENDING forever

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** A task that returned 2.2 MB stayed `PENDING`, so `get()` never returned.

**Cause.** Celery sends each result twice in one block, with `SETEX` and `PUBLISH`, which exceeds 4 MiB. Its report of that failure quotes the command, and is refused too. A larger limit would only move that threshold.

**Fix.** The guide's result backend, in [`sunkv_celery.py`](../../../examples/frameworks/sunkv_celery.py), publishes nothing. It stores up to 4 MiB less 1 KiB, and fails the task with a short error beyond that.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/check_celery.py`.
