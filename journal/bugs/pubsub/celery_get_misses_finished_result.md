# Celery's get() waits forever for a finished task

Status: partly fixed

**Found by** an independent check of frameworks (a model), on real processes.

**Symptom.** About 3% of the calls of `get()` in a task's last 100 ms never returned.

**Cause.** Celery subscribes, reads the result on another connection without waiting for the confirmation, and then waits for a message. The node held the subscription for 5 ms.

**Fix.** [The subscription is sent at once](channels_pubsub_misses_message_after_join.md). A window remains at a node that gets subscriptions less than 5 ms apart, for publishers at other nodes, and after Celery reconnects, when it reads first.

**Test.** `TestSubscriptionReachesPublishersWithoutABatchingDelay`.
