# Writes and messages that alternate between shards are delayed without bound

Status: partly fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** One connection sent 40 pairs of `SET` and `PUBLISH` a second for 5 s, alternating between two remote shards. The last write succeeded after 30 s. With 50749f6, 180 of the 200 writes failed.

**Cause.** Three ordering rules form a chain: a message follows the commit of its shard's earlier writes, it follows its publisher's earlier messages, and
[a write follows a message of its shard that another shard delays](bug-later_write_overtakes_publish.md). The connection therefore completes about two pairs per commit, and each wait restarts the deadline.

**Fix.** The write waits in its shard's queue under its original deadline, and the connection continues. The connection measures each shard's write latency. A write does not wait if the
message's own shard is expected to delay it as long as all others do, within 50 ms, and none of their writes is overdue. The held writes of faster shards before it then start early by their own latency,
so that all shards finish together. With leaders in tokyo and frankfurt, the last of 160 writes took 0.3 s instead of over 5 s.

**Tests.** `TestWritesAndMessagesAlternateBetweenShardsOfEqualLatency`, `TestWritesAndMessagesAlternateBetweenShardsOfUnequalLatency`, `TestHeldWriteIsRefusedByItsDeadline`.

**Cost.** If a shard fails, the requests that wait behind its messages get `UNAVAILABLE`.

**What remains.** The delay is bounded, but "pipelined commands take effect in order within each shard" does not hold for a command after a `PUBLISH`. If one shard suddenly slows, the requests of one round trip take
effect before an earlier message of their shard, by as long as the slowdown. Even with one shard, [a write can commit before the message is sent](bug-later_write_overtakes_publish.md), by the delay from the leader.
50749f6 kept this order, and refused the load. A message still follows its shard's earlier writes and its publisher's earlier messages.
`TestPipelinedWriteFollowsAnEarlierMessageOfItsShard` is expected to fail in both cases.

No exact design serves this load while messages are outside the log. A submitted write can commit at any time, so it may be submitted only after the earlier message is sent. That message needs the replies to all writes before it
that have messages, in any shard. The connection thus spends a commit round trip whenever it returns to a shard with an unanswered pair, which limits a busy chat room to a few posts a second.
The only alternative is to commit the write and hide it until the message is sent. That is a lock which a client's node holds across shards: reads of a healthy shard would wait for a failed one, or for that node.

**Failed and rejected attempts.**

- The prediction alone, with a wait that stopped the connection, helped only shards of equal latency.
- Without the third rule, or with a timeout on it, the write overtakes the message again.
- Skipping the wait while the message also waits for its own shard does the same in `SET {far}k; PUBLISH {far}c; SET {near}k; PUBLISH {near}c; SET {near}done`.
- Ordering messages only within a shard breaks the publisher's order.
- A message in its shard's log is ordered exactly with the writes, but needs a quorum, and has no order with the messages of other shards.
