# A planned restart makes Celery lose accepted tasks

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** In four planned restarts, 4 or 5 of 215 tasks never ran, although `task_acks_late` was set.

**Cause.** Celery records a task in a second write after its `BRPOP`. If any of a worker's connections closes meanwhile, it abandons that pop.

**Fix.** A stopping node starts no blocking pop, and closes idle connections only after its pops in flight are answered. It cannot know of a pop at another node, or prevent a crash. The guide's transport,
[`sunkv_celery.py`](../../../examples/frameworks/sunkv_celery.py), therefore pops and records a task in one script with a `ONCE` token. It also returns a task to its queue in a script, because kombu's `WATCH` of all records kept failing beside busy workers.

**Failed attempt.** Waiting for the `BRPOP` in flight before a reconnect passed the planned restarts, but cannot help if that connection's node crashes.

**Cost.** An idle worker reads five times a second, and each task's reply is stored for 10 minutes.

**Test.** `TestDrainClosesIdleConnectionsAfterThePopsInFlight`, `TestGuideRecipesLoseNothingDuringFaults` with `check_celery_faults.py`, and `check_celery.py`.
