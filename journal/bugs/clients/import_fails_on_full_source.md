# An import cannot read a full Redis 7.0

Status: fixed

**Found by** an independent check of the fixes for clients (a model), on real processes.

**Symptom.** With `noeviction` at its `maxmemory`, each run failed with `OOM`, and imported nothing. Valkey 9.1 and Redis 7.4 pass.

**Cause.** That version queues no command in `MULTI` above `maxmemory`, and the import needs a block to read a key's type, expiry and value at once.

**Failed attempt.** 6c8b927b made each block one `EVAL_RO` if a Redis 7.0 used over half of its `maxmemory`. That imported a full source, but an independent check of the fixes for commands (a model) found two worse bugs with Redis 7.0.12, so it is undone:

- Lua's numbers rounded integers above 2^53, and a key with the largest expiry arrived without one, in a run that reported success.
- The source built each reply in Lua too. A list of 4 million elements blocked its other clients for over 12 s instead of 1 s, and its peak memory rose from 1.2 to 1.8 GB.

**Fix.** That version does run an empty block. For a Redis 7.0 with `maxmemory`, the import sends `WATCH`, the reads, `MULTI` and `EXEC`, and repeats them up to 10 times while the key changes in between.
A Redis 7.0.15 at twice its limit refused the earlier import, and now gave 50,005 equal keys, among them one with the largest expiry. Beside two writers that rewrote 2,000 keys, each key arrived with the expiry of its value.

**Cost.** One more command per key for such a source, whose user needs `WATCH`.

**Tests.** `TestFullRedis70IsImported` uses a Valkey that reports that version and gets no command in `MULTI`, because CI has no Redis 7.0. It fails without the fix.
`TestKeyThatChangesBetweenTheReadsOfRedis70KeepsItsOwnExpiry` fails without the repeat.
