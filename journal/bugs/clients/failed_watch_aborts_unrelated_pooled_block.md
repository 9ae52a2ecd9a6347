# A failed WATCH aborted an unrelated block on a pooled connection

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** After a `WATCH` of redis-py had failed, the next block of that connection, in another shard, got `EXECABORT`.

**Cause.** The library sends `UNWATCH` only after a successful `WATCH`, and the node applied the failure to any block.

**Fix.** The failure of a connection's only `WATCH` applies to a block in a shard of its keys.

**Test.** `TestFailedWatchAbortsOnlyABlockInItsShards`.

**Failed attempt.** Clearing the failure when the same `WATCH` succeeds failed `TestOnceBlockAfterRepeatedWatchGetsAnError`. A read between the two would not be covered.

**Cost.** The next block in the same shard still fails once: it may rely on that `WATCH`.
