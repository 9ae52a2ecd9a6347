# Sidekiq lost every failed job above 1 KiB

Status: fixed

**Found by** an independent check of client libraries (a model), on real processes.

**Symptom.** A failed job with an argument of 1,000 bytes was in no queue and no retry set.

**Cause.** Sidekiq stores a job as a member of a sorted set, and members were limited to 1,024 bytes.

**Fix.** In version 6, such a member can be as long as a value. Nodes and keys hold its first 1,024 bytes and its SHA-256, and its record the whole name. Equal scores and prefixes are ordered by the whole names, as in Valkey.
A long member takes about 2 KiB beyond its length. Members of sets and names of fields keep their limit.

**Test.** `TestSortedSetWithLongMembersMatchesModel`, `TestLargestMembersCostOnlyTheCommandsThatUseThem`.
