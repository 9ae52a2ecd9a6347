# Commands overtook an earlier SUBSCRIBE

Status: fixed

**Found by.** An independent check of clients and messages (a model).

**Symptom.** A client that pipelined `SUBSCRIBE` and `GET` got the old value and never the message about the new one. `SUBSCRIBE` and `PUBLISH` in one pipeline delivered nothing.

**Cause.** `SUBSCRIBE` deferred only its reply. The connection's queue for the shard knew nothing of it.

**Fix.** A subscription is entered in the queue of each of its shards. Later reads, writes, `XTAIL`, `PUBLISH` and `PUBSUB NUMSUB` there wait for its confirmation, while the connection continues.
In the other direction, a change of subscriptions waits until the connection's earlier messages have been published and handed to its own node's subscribers.
`UNSUBSCRIBE` still does not wait for the directories, so the counts of `PUBLISH` and `NUMSUB` can briefly include a subscriber that gets no more messages.

**Tests.** `TestCommandsWaitForEarlierSubscription`, `TestTopicCommandsTakeEffectInOrder`.

**Cost.** A command behind `SUBSCRIBE` in its shard waits for a round trip to the farthest region, or about 1.25 s just after a region falls silent. That counts against its deadline (reasoned).
