# One valid block for a missing shard freezes the whole node for 30 s

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** `MULTI; 16 x ZADD {missing}z XX 5e-324 "" ... (32,000 pairs); EXEC`, within all limits, for a shard that does not exist. The node's event loop
stops for 2 x 16 s. Writes to other shards at this node get no reply at all for 16 s (not even an error at 1.8 s), and succeed after about 33 s. Repeatable at
will at every node.

**Cause.** (1) internal/router/missing.go:32 `applyToMissingShard` runs Machine.Apply on the event loop, twice (needsCreation and answerMissingShard), and
needsCreation does so for every queued write; `readMissingShard` does the same for reads. (2) internal/redis/command/score.go:27 `parseScore` is not charged as
work, and strconv.ParseFloat takes its slow path (about 15 us) for subnormal numbers; ZADD parses each score twice (validate, addScores).

**Same mistake.** On an existing shard, the same block occupies that shard on every replica for about 16 s; WEIGHTS of ZUNION/ZINTER and score bounds use
parseScore too.

**Proposed fix, not checked.** Run payloads for which MayRunLong is true off the event loop (or create the shard for them), apply once, and charge parseScore
(validate must check the work too).

**Test.** `test/knownbugs/testdata/missing_shard_write_blocks_event_loop.py`, which is expected to fail. No fix has been attempted.
