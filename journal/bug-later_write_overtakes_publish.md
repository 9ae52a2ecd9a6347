# A write overtook a PUBLISH that another shard delayed

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model). No release had this bug.

**Symptom.** In `SET {far}k; PUBLISH {far}c; PUBLISH {near}c; SET {near}done`, the last write was visible long before the second message was published.

**Cause.** [The queue of PUBLISH commands](bug-pipelined_publish_fails_later_writes.md) keeps a publisher's order across shards, and later requests did not wait for it.

**Fix.** A request [waits in its shard's queue](bug-alternating_publishes_delay_writes_without_bound.md) while a `PUBLISH` of its shard waits behind one of another shard.

**Not changed.** A write does not wait for a `PUBLISH` that waits only for its own shard. That message is sent before the write's reply, but can be sent after the write's commit, by the delay from the leader.
Waiting would limit a connection to one write and message per round trip.

**Test.** `TestRequestWaitsForPublishThatAnotherShardDelays`.

**Cost.** A pipeline of writes and messages that alternates between shards takes a round trip each time it returns to a shard, until their latencies are known. With 50749f6 it took one per message.
