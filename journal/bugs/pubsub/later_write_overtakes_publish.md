# A write overtook a PUBLISH that another shard delayed

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model). No release had this bug.

**Symptom.** In `SET {far}k; PUBLISH {far}c; PUBLISH {near}c; SET {near}done`, the last write was visible long before the second message was published.

**Cause.** [The queue of PUBLISH commands](pipelined_publish_fails_later_writes.md) keeps a publisher's order across shards, and later requests did not wait for it.

**Fix.** A request [waits in its shard's queue](alternating_publishes_delay_writes_without_bound.md) until each earlier `PUBLISH` of its shard is done.

**Test.** `TestRequestWaitsForPublishThatAnotherShardDelays`.

**Cost.** A pipeline of writes and messages that alternates between shards takes a round trip each time it returns to a shard. With 50749f6 it took one per message.
