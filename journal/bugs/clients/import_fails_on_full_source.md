# An import cannot read a full Redis 7.0

Status: documented limit

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** With `noeviction` at its `maxmemory`, each run failed with `OOM`, and imported nothing. Valkey 9.1 and Redis 7.4 pass.

**Cause.** That version queues no command in `MULTI` above `maxmemory`, and the import needs a block to read a key's type, expiry and value at once.

**Fix.** The error and the guide name the remedies: a higher `maxmemory`, or a replica.

**Test.** None, because CI has no Redis 7.0.
