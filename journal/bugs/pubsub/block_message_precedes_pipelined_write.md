# The message of a block without keys precedes an earlier write

Status: fixed

**Found by** an independent check of the fixes of messages (a model), on real processes.

**Symptom.** A client pipelined `SET` and a block with only `PUBLISH`. The subscriber got the message and read the old value. The same happened after the `SET` had got `UNKNOWN`.

**Cause.** Such a block has no shard, so its messages waited for no request and for no [fence](message_precedes_delayed_write.md).

**Fix.** Its messages are known at once, and wait for the shards of their channels as `PUBLISH` does. A block or script with keys orders its messages only within its own shard.

**Test.** `TestBlockWithOnlyMessagesFollowsEarlierWrites`.
