# Idle Celery workers exit in a failover

Status: partly fixed

**Found by** an independent check of frameworks under faults (a model), on real processes.

**Symptom.** After a crash of the leader's node, all eight workers got `UNAVAILABLE` from `BRPOP`, which Celery treats as fatal.

**Cause.** The reads at the start and at the timeout of a blocking pop had the command deadline of 1.8 s, which is shorter than a failover.

**Fix.** Those reads and the pop itself have 4.5 s. Libraries extend their timeouts for blocking commands, so none resends them. A busy worker's other writes still have 1.8 s, because its redis-py sends no `LIB-NAME`: they need `--command-deadline=4.5s`.

**Test.** `TestBlockingPopOutlastsAFailoverAtItsStartAndTimeout`.
