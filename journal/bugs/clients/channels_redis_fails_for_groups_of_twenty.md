# channels_redis delivered nothing to a group of 20 users

Status: fixed

**Found by** an independent check of client libraries (a model), on real processes.

**Symptom.** `group_send` raised an error about a member of 1,582 bytes.

**Cause.** The library stores each message or result as a member of a sorted set, and members were limited to 1,024 bytes.

**Fix.** That of [Sidekiq's failed jobs](sidekiq_loses_failed_jobs_above_one_kib.md).

**Test.** `TestSortedSetWithLongMembersMatchesModel`.
