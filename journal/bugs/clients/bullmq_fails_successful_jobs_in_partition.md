# BullMQ stores successful jobs as failed after a short partition

Status: fixed

**Found by** an independent check of frameworks under faults (a model), on real processes.

**Symptom.** After a partition of 3 s, 15 to 21 successful jobs were `failed`, with `UNAVAILABLE` or `UNKNOWN` as their reason.

**Cause.** The script that completes a job got an error after 1.8 s, and BullMQ repeats only after a connection error.

**Fix.** The requests of ioredis and node-redis have 4.5 s, which outlasts one failover. Neither library resends after a timeout. After 1.8 s, a write is sent only while its connection is open, and each attempt stays valid in transit for
1.8 s, so it cannot follow the writes that its client sends through another node. The cost is that an unavailable shard delays the other callers of such a connection for 4.5 s. A longer outage needs [a recipe](bullmq_fails_successful_jobs_after_longer_outage.md).

**Test.** `TestSharedConnectionOutlastsAFailoverWhileItIsOpen`.
