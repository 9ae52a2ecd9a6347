# Pipelined remote reads time out

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** One pipeline of 100 `GETRANGE doc 0 79` for documents of 200 KB at frankfurt, which has no lease; the leader is in tokyo.

**Symptom.** 64 of 100 get `UNAVAILABLE ... did not reply before the deadline`; 3 of 3 runs. Control (the same commands in `MULTI`): all succeed in 0.3 s. Of
100 pipelined `GET`s of 100 KB, 34 and 45 failed.

**Cause.** internal/redis/command/machine.go:160 (`runBatch`) ends a merged read after 1 MiB of accessed records or replies.
internal/redis/server/shard_queue.go:74 keeps one read per shard in flight, and sends the rest only after its reply. A connection therefore reads 1 MiB per
round trip, and all commands share one deadline.

**Proposed fix, not checked.** Let the holder continue a batch in further slices while its result is small, or send the unanswered reads as several concurrent
requests with a minimum index that keeps their order.

**Test.** `test/knownbugs/testdata/pipelined_remote_reads_time_out.py`, which is expected to fail. No fix has been attempted.
