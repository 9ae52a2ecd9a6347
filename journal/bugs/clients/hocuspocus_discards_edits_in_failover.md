# Hocuspocus silently discards the edits of documents that are closed during a failover

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** one server in frankfurt, with the guide's tag and `lockTimeout`. Documents are edited and closed, ten a second, while the leader's node in tokyo crashes.
- **Symptom:** 4 to 6 of 60 documents are empty when reopened, and no call has failed. The server logs "Another instance is already storing this document", although there is none.
  A Valkey that is killed and restarted after 5 s loses none, because ioredis repeats a command after a disconnect.
- **Cause:** a failover outlasts the command deadline of 1.8 s, so the lock's script gets `UNKNOWN` or `UNAVAILABLE` (internal/redis/failure/failure.go:29). The extension's `onStoreDocument` takes every failed vote of Redlock for a held lock,
  skips the store without a retry, and unloads the document. The guide says only that its checks inject no faults, and that an error can be retried.
- **Repeated:** 4 of 4. Control (no crash): exit 0.
- **Same mistake:** `celery_workers_exit_in_failover` and `bullmq_fails_successful_jobs_in_partition`. These libraries retry after a closed connection, but never after an error reply.
- **Untried fix:** offer a deadline per user or connection that outlasts a failover, or a mode that closes the connection instead of replying with these errors. Until then, warn in frameworks.md.

**Test.** `test/knownbugs/testdata/slow/hocuspocus_discards_edits_in_failover.py`.
