# A Celery task with a result above 2 MiB stays PENDING forever

Status: open

**Found by** an independent check of the clients (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** a task returns 2.2 MB.
- **Symptom:** the task runs, and its state stays `PENDING`, so `get()` never returns. Only the worker's log has `block of 4400462 bytes exceeds the limit of 4194304`. Valkey stores the result.
- **Cause:** Celery sends each result twice in one block, with `SETEX` and `PUBLISH` (backends/redis.py:394), and the message counts toward the block's 4 MiB (internal/redis/command/transaction.go:95).
  Celery then tries to store the failure, whose text quotes the refused command, so that is refused too.
- **Repeated:** 3 of 3. Control (1.9 MB) and `--valkey`: exit 0.
- **Same mistake:** none found. `celery_chord_hangs_on_result_above_one_kib` has the same effect through another limit.
- **Untried fix:** state the limit of 2 MiB in frameworks.md, as it does for Hocuspocus. Or encode a message that equals an earlier argument of its block as a reference.

**Test.** `test/knownbugs/testdata/slow/celery_loses_result_above_two_mib.py`.
