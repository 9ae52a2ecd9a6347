# A Celery chord never finished if a task returned 1 KB

Status: fixed

**Found by** an independent check of client libraries (a model), on real processes.

**Symptom.** All tasks succeeded, and the callback never ran.

**Cause.** The library stores each message or result as a member of a sorted set, and members were limited to 1,024 bytes.

**Fix.** That of [Sidekiq's failed jobs](sidekiq_loses_failed_jobs_above_one_kib.md).

**Test.** `TestSortedSetWithLongMembersMatchesModel`.
