# Writes and messages that alternate between shards are delayed without bound

Status: fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** One connection sent 40 pairs of `SET` and `PUBLISH` a second for 5 s, alternating between two remote shards. The last write succeeded after 30 s. With 50749f6, 180 of the 200 writes failed.

**Cause.** Three ordering rules form a chain: a message follows the commit of its shard's earlier writes, it follows its publisher's earlier messages, and
[a write follows a message of its shard that another shard delays](later_write_overtakes_publish.md). The connection therefore completes about two pairs per commit, and each wait restarts the deadline.

**Fix.** A request waits in its shard's queue until the earlier `PUBLISH` and `PUBSUB` commands of that shard are done, and the connection continues. The order is thus exact, as with 50749f6.
A request that cannot start in time gets `UNAVAILABLE`; a write needs 600 ms. The held requests of a burst get up to 4.5 s from its start while responses keep arriving. Under a lasting overload, each has its own deadline.

**Tests.** `TestPipelinedWriteFollowsAnEarlierMessageOfItsShard`, `TestRequestWaitsUntilAnEarlierTopicCommandIsDone`, `TestExcessWritesBetweenMessagesAreRefusedInTime`, `TestBurstOfWritesAndMessagesOutlastsItsDeadline`, `TestHeldWriteIsRefusedByItsDeadline`.

**Cost.** If a shard fails, the requests that wait behind its messages get `UNAVAILABLE`. A burst's last reply can exceed the deadline of 1.8 s: [10 pairs from another region](pipelined_publish_fails_later_writes.md) take 3.3 s.
Exact order, success and that deadline cannot all hold for them.

**What remains.** A connection completes one pair of a request and a message per round trip, even with one shard, and the excess requests are refused on a healthy cluster. The message after a refused write is still published.
`TestManyRequestsAndMessagesAlternate` is expected to fail. A pipeline with all writes before all messages, or a second connection for messages, has no such limit.

No exact design serves this load while messages are outside the log. A submitted write can commit at any time, so it may be submitted only after the earlier message is sent. That message needs the replies to all writes before it
that have messages, in any shard. The connection thus spends a commit round trip whenever it returns to a shard with an unanswered pair, which limits a busy chat room to a few posts a second.
The only alternative is to commit the write and hide it until the message is sent. That is a lock which a client's node holds across shards: reads of a healthy shard would wait for a failed one, or for that node.

**Failed and rejected attempts.**

- A request passed a message that waited only for its own shard, or if measured latencies predicted that the other shards would finish as soon. That served the load, but broke the order without a fault:
  a write committed before the earlier message was sent, by the delay from the leader or by as long as another shard slowed down. No release had this.
- Without the third rule, or with a timeout on it, the write overtakes the message again.
- Skipping the wait while the message also waits for its own shard does the same in `SET {far}k; PUBLISH {far}c; SET {near}k; PUBLISH {near}c; SET {near}done`.
- Ordering messages only within a shard breaks the publisher's order.
- A message in its shard's log is ordered exactly with the writes, but needs a quorum, and has no order with the messages of other shards.

**Final fix.** [No request waits for a `PUBLISH`](../../topic-order.md) any more. `TestSustainedWritesBetweenMessagesSucceed` and `TestManyRequestsAndMessagesAlternate` expect no error.
