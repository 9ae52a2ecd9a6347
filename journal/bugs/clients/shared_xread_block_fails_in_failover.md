# XREAD BLOCK of ioredis fails in a failover

Status: fixed

**Found by** an independent check of the fixes of deadlines (a model), on real processes.

**Symptom.** During a failover, `XREAD BLOCK` on an ioredis connection got `UNAVAILABLE` after 1.8 s, although its other commands have 4.5 s.

**Cause.** Its reads do not pass the pipeline, which extends the deadline.

**Fix.** The first and the final read get the extension. `XREAD BLOCK` across shards keeps 1.8 s.

**Test.** `TestBlockingReadOfSharedConnectionOutlastsAFailover`.
