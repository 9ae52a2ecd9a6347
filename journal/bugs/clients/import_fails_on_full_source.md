# An import cannot read a full Redis 7.0

Status: fixed

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** With `noeviction` at its `maxmemory`, each run failed with `OOM`, and imported nothing. Valkey 9.1 and Redis 7.4 pass.

**Cause.** That version queues no command in `MULTI` above `maxmemory`, and the import needs a block to read a key's type, expiry and value at once.

**Fix.** If a Redis 7.0 uses over half of its `maxmemory`, each block becomes one `EVAL_RO`, which is as atomic and runs while it is full. A refusal cannot be the trigger, because the import takes each `OOM` error for a refused write of another client.

**Cost.** The source builds each reply in Lua too. Its user needs `EVAL_RO`.

**Test.** `TestFullRedis70IsImportedWithoutBlocks` uses a Valkey that reports that version and gets no `MULTI`, because CI has no Redis 7.0.
