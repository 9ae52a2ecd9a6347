# Writes of 129 keys stalled beside idle tails

Status: fixed

**Found by** an independent check of overload (a model).

**Symptom.** With 49,000 `XTAIL` waits in a shard, `MSET`s of 129 unrelated keys timed out, and delayed other shards by up to 2.1 s. With 128 keys, each took
under 0.15 s.

**Cause.** A request with over 128 keys declared the whole shard, so each such write repeated every blocked read.

**Fix.** A write declares up to 16,384 keys. Beyond that, or in a block that names over 128 keys before its first write, the whole shard still counts.

**Test.** `TestWriteOfManyKeysRepeatsNoUnrelatedBlockedRead` in `test/protocol`.

**Cost.** Reasoned: 8 bytes per key in the log entry of such a write.
