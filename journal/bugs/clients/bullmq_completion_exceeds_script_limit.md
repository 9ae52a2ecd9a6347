# BullMQ fails every job once removeOnComplete meets 20,000 surplus jobs

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** After a queue with 30,000 kept jobs got `removeOnComplete: { count: 1000 }`, each later job ran three times and ended as `failed`.

**Cause.** With `count`, BullMQ deletes the whole surplus in the script that completes a job. That script exceeds the work limit and changes nothing, so the surplus never shrinks.

**Fix.** The guide's only retention is now `age`, with which BullMQ deletes at most 1,000 jobs per completion. `count` still fails beyond that surplus, and the guide says not to use it.

**Failed attempt.** A work limit of 256 MiB let 30,000 jobs pass, and 100,000 then reached the step limit. The script is atomic and its cost has no bound, so every limit has such a surplus,
and without a limit one script could stop its shard for any time.

**Test.** `TestApplicationLibrariesWorkBetweenRegions/bullmq-retention.mjs`.
