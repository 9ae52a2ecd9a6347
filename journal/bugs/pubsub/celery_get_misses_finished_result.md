# Celery's get() waits forever for a finished task

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** About 3% of the calls of `get()` in a task's last 100 ms never returned.

**Cause.** Celery subscribes, reads the result on another connection without waiting for the confirmation, and then waits for a message. The node held the subscription for 5 ms.

**Fix.** [The subscription is sent at once](channels_pubsub_misses_message_after_join.md). A window remains for publishers at other nodes and after a reconnect, so the guide's result backend, in [`sunkv_celery.py`](../../../examples/frameworks/sunkv_celery.py), polls instead.

**Cost.** `get()` returns up to 0.5 s later.

**Test.** `TestSubscriptionReachesPublishersWithoutABatchingDelay`, and `TestGuideRecipesLoseNothingDuringFaults` with `check_celery_faults.py`.
