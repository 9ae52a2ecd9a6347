# Idle Celery workers exit in a failover

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** After a crash of the leader's node, all eight workers got `UNAVAILABLE` from `BRPOP`, which Celery treats as fatal. Busy workers got it from their other commands.

**Cause.** Those commands had the deadline of 1.8 s, which is shorter than a failover.

**Fix.** A blocking pop and its reads have 4.5 s. Libraries extend their timeouts for blocking commands, so none resends them. Other commands keep 1.8 s, because Celery's redis-py sends no `LIB-NAME`.
The guide's transport, [`sunkv_celery.py`](../../../examples/frameworks/sunkv_celery.py), repeats them for 5 minutes, with a `ONCE` token where a repeat would add a task.

**Test.** `TestBlockingPopOutlastsAFailoverAtItsStartAndTimeout`, and `TestGuideRecipesLoseNothingDuringFaults` with `check_celery_faults.py`.
