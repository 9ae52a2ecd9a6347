# With the guide's Celery transport, a task near the size limit ends its worker

Status: fixed

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** `delay()` accepted a task within about 100 bytes of the limit, and the worker that took it exited. A task above 2 MiB could not be returned to its queue either.

**Cause.** A task's record is larger than its message. The block that returned a task held it twice.

**Fix.** `delay()` refuses a task above 4 MiB less 8 KiB, and a script returns a task with one copy of it.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/check_celery.py`.
