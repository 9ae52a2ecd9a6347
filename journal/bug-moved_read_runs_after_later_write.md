# A redirected read ran after a later write

Status: partly fixed

**Found by.** An independent check of the client libraries (a model).

**Symptom.** When a node was added, a `GET` of an ioredis `Cluster` returned the value of a `SET` that was sent after it.

**Cause.** The read got `MOVED` behind unanswered commands, the node ran the connection's later writes, and the client then repeated the read.

**Fix.** The read runs as usual. `MOVED` replaces its reply only if no later command of its shard has arrived when that reply is written. A command of that shard that crosses the `MOVED`
gets `UNAVAILABLE`, for 3 s or until the slot returns. The node sends `MOVED` only once the map has been stable for 1 s, so that the client does not fetch the old one and come back.

That alone left 1 violation in 3 runs, instead of 11 to 19 in each. By its source, ioredis sends the next command on another connection whenever its map changes, which no node can order.
A connection that has pipelined two commands of one shard therefore gets `MOVED` only when the client must change its map: when this node is removed, or another has stopped.

**Rejected.** Redirecting the later commands too, as Valkey does: ioredis sends new commands to the new node after the first `MOVED`, so they would pass the redirected writes.
Redirecting only a read that is alone: a busy client would never follow a change.

**Not covered.** Unanswered commands at such a change, or at one that another connection or `slotsRefreshInterval` causes. `PUBLISH`, `WATCH` and `XTAIL` are not refused: they change no data, and ioredis sends `PUBLISH` to any node.
A client process that sends on the old connection for over 3 s without reading. Libraries that fetch the map on a connection and also share it between callers; none is in the guide.

**Tests.** `TestIoredisGetsNoMovedBeforeALaterCommandOfTheShard`, `TestCommandsThatCrossAMovedAreRefused`, `TestIoredisThatPipelinesWithinAShardLeavesOnlyARemovedNode`.

**Cost.** A `Cluster` that pipelines within shards uses an added node only with `slotsRefreshInterval`, and otherwise pays one more hop. ioredis follows a change 1 s later, and commands that cross a `MOVED` fail. A standalone ioredis that is taken for a `Cluster`, because it turned `maintNotifications` off, loses one shard for 3 s per change.
