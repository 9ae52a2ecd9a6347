# Writes and messages that alternate between shards are delayed without bound

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** One connection sent 40 pairs of `SET` and `PUBLISH` a second for 5 s, alternating between two remote shards. The last write succeeded after 30 s. With 50749f6, 180 of the 200 writes failed.

**Cause.** Three ordering rules form a chain: a message follows the commit of its shard's earlier writes, it follows its publisher's earlier messages, and
[a write follows a message of its shard that another shard delays](bug-later_write_overtakes_publish.md). The connection therefore completes about two pairs per commit, and each wait restarts the deadline.

**Fix.** The write waits in its shard's queue under its original deadline, and the connection continues. The connection measures each shard's write latency. A write does not wait if the
message's own shard is expected to delay it as long as all others do, within 50 ms, and none of their writes is overdue. The held writes of faster shards before it then start early by their own latency,
so that all shards finish together. With leaders in tokyo and frankfurt, the last of 160 writes took 0.3 s instead of over 5 s.

**Tests.** `TestWritesAndMessagesAlternateBetweenShardsOfEqualLatency`, `TestWritesAndMessagesAlternateBetweenShardsOfUnequalLatency`, `TestHeldWriteIsRefusedByItsDeadline`.

**Cost.** If one shard suddenly slows during such a load, the writes of one round trip can become visible before an earlier message of their shard. If it fails, the requests that wait behind its messages get `UNAVAILABLE`.

**Failed and rejected attempts.**

- The prediction alone, with a wait that stopped the connection, helped only shards of equal latency.
- Without the third rule, or with a timeout on it, the write overtakes the message again.
- Skipping the wait while the message also waits for its own shard does the same in `SET {far}k; PUBLISH {far}c; SET {near}k; PUBLISH {near}c; SET {near}done`.
- Ordering messages only within a shard breaks the publisher's order.
