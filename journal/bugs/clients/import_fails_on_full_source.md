# An import cannot read a full Redis 7.0

Status: open

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** With `noeviction` at its `maxmemory`, each run failed with `OOM`, and imported nothing. Valkey 9.1 and Redis 7.4 pass. The error and the guide name the remedies: a higher `maxmemory`, or a replica.

**Cause.** That version queues no command in `MULTI` above `maxmemory`, and the import needs a block to read a key's type, expiry and value at once.

**Failed attempt.** 6c8b927b made each block one `EVAL_RO` if a Redis 7.0 used over half of its `maxmemory`. That imported a full source, but an independent check of the fixes for commands (a model) found two worse bugs with Redis 7.0.12, so it is undone:

- Lua's numbers rounded integers above 2^53, and a key with the largest expiry arrived without one, in a run that reported success.
- The source built each reply in Lua too. A list of 4 million elements blocked its other clients for over 12 s instead of 1 s, and its peak memory rose from 1.2 to 1.8 GB.

Reading without a block is untried. It could give a changed key the expiry of another of its states.

**Test.** The expected failure `TestFullRedis70IsImported` uses a Valkey that reports that version and gets no `MULTI`, because CI has no Redis 7.0.
