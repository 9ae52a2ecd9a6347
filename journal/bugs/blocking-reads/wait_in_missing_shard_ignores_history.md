# A wait that begins in a missing shard ignores every later history

Status: open

**Found by** an independent check of stream histories (a model), on real processes, in three of three runs.

**Symptom.** `XREAD BLOCK` with the id `5-0` began between a drop and a restore. The shard was restored and then replaced during the wait. The read got no `HISTORY`, skipped the new entries up to `5-0`, and returned `6-0`. Ids with a history are not affected.

**Cause.** `ResumeBlockedRead` adds the history to the payload once, from the first result. A missing shard has none. `redis/tail` and the reads of several shards do the same.

**Rejected.** Adding `@0` to an explicit id: a program that waits for a new shard's first entry after a timestamp would get an error that Redis never sends.

**Not tried.** Let the wait end internally when the shard is created, and resolve the payload again.

**Test.** `test/knownbugs/testdata/wait_in_missing_shard_ignores_history.py`.
