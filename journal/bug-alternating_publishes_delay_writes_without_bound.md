# Writes and messages that alternate between shards are delayed without bound

Status: partly fixed

**Found by.** An independent check of the fixes in the Redis server (a model).

**Symptom.** One connection sent 40 pairs of `SET` and `PUBLISH` a second for 5 s, alternating between two remote shards. The last write succeeded after 30 s. With 50749f6, 180 of the 200 writes failed.

**Cause.** Three ordering rules form a chain: a message follows the commit of its shard's earlier writes, it follows its publisher's earlier messages, and
[a write follows a message of its shard that another shard delays](bug-later_write_overtakes_publish.md). The connection therefore completes about two pairs per commit, and each wait restarts the deadline.

**Fix.** The connection measures each shard's write latency. A write does not wait if the message's own shard is expected to delay it as long as all others do, within 50 ms, and none of their writes is overdue.
The slowest write of that load then took 0.6 s.

**What remains.** Shards whose latencies differ by more keep the chain, because the order requires the faster one to wait.

**Test.** `TestWritesAndMessagesAlternateBetweenShardsOfEqualLatency`.

**Cost.** If one shard suddenly slows, the writes of one round trip can become visible before an earlier message of their shard.

**Rejected.** These designs were reasoned about, and not built.

- Without the third rule, or with a timeout on it, the write overtakes the message again.
- Skipping the wait while the message also waits for its own shard does the same in `SET {far}k; PUBLISH {far}c; SET {near}k; PUBLISH {near}c; SET {near}done`.
- Ordering messages only within a shard breaks the publisher's order.
- Waiting in the shard's queue under the original deadline bounds the delay, but keeps the rate. [Pipelined writes would fail on an idle cluster again](bug-pipelined_publish_fails_later_writes.md).

**Workaround.** Publish on a separate connection after the write's reply, or use one connection per shard.

**Expected failure.** `test/knownbugs/testdata/alternating_publishes_delay_writes_without_bound.py` shows the remainder with a client in tokyo, and shards led by tokyo and frankfurt.
