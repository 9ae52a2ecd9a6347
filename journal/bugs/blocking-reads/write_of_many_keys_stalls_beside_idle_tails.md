# Writes of many keys stalled beside idle tails

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** Beside 49,000 waits, `MSET`s of 129 unrelated keys timed out, and other shards waited for 2 s.

**Cause.** Beyond 128 keys, a write declares the whole shard, so each one repeated every blocked read.

**Fix.** [The index of blocked reads](idle_stream_waits_block_shard.md) gets such a write's keys from its payload.

**Test.** `TestWriteOfAllKeysResumesOnlyTheReadsThatItCanWake`, `TestShardWithManyBlockedReadsServesAllRequests`.

**Cost.** The event loop decodes that payload twice (not measured).
