# BullMQ stored successful jobs as failed after an outage of over 4.5 s

Status: fixed

**Found by** an independent check of clients and frameworks (a model), on real processes.

**Symptom.** With the guide's configuration, 19 to 24 successful jobs were `failed` after a partition of 6 or 8 s.

**Cause.** The script that completes a job gets an error at the [deadline](bullmq_fails_successful_jobs_in_partition.md). BullMQ repeats only after a connection error, and stores any other as the job's failure.

**Fix.** The guide's worker has `reconnectOnError`, so ioredis reconnects and resends after `UNAVAILABLE` and `UNKNOWN`. A repeated completion finds no lock, and changes nothing.
This is a recipe: a worker without that option still fails such jobs. The cost is that a job whose start was in flight waits for its lock to expire, as after any reconnect.
A longer deadline would only move the limit, and closing the connection in the node would make all callers resend their writes.

**Test.** `TestBullMQFailsNoJobInAnOutageBeyondTheDeadline`, which fails without the option.
