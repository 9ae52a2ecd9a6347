# Idle stream waits blocked their shard

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** With 20,000 `XTAIL` waits on different streams of one shard, waits kept failing, and so did over half of its writes.

**Cause.** Blocked reads counted against a replica's 8,192 reads and a router's 16,384 requests per shard.

**Fix.** They have their own limits: 131,072 per router and 524,288 per replica. From 32 reads on, a replica indexes them by key and deadline, so that
an event visits only those that it affects. On real processes, 49,900 waits caused no error in one run.

**Test.** `TestShardWithManyBlockedReadsServesAllRequests`.

**Cost.** Two tree items per wait (not measured).
