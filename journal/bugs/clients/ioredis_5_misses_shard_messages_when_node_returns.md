# An ioredis 5 Cluster misses shard messages when a node returns

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** Without `slotsRefreshInterval`, ioredis 5.11.1 missed the messages of the moved channels for over 3 s. With `slotsRefreshInterval: 1000` or version 6, it missed none. 50749f6 lost none.

**Cause.** The previous owner [ends a moved subscription](ioredis_cluster_gets_shard_messages_twice.md), and its `sunsubscribe` push makes version 6 fetch the map. Version 5 ignores the push.
By the timing, it subscribes again only after the node has closed its connection.

**Fix.** The previous owner retains the moved subscriptions of version 5, without the filter, if the connection also has a channel that has not moved. The client repeats that one after each fetch of a changed map,
which ends the retention. A repeat over 2.5 s after the change also closes the connection, because it can be the application's own. Without a retention, the connection closes after 2.5 s instead of 4.5 s.

On real processes, the original case lost no message in three runs. With joins, a pause and a rolling restart (one run each), nine clients of version 5 got no message twice or out of order.

**Still open.**

- A connection whose channels all move misses 1.3 s of messages. It would repeat no subscription, so a retention would deliver each message twice for good after the client's next fetch. The same applies to a change within 1.3 s after a repeat.
- The close after a late repeat loses that connection's messages until the client has subscribed again.
- If the application itself repeats an `SSUBSCRIBE` within 2.5 s after the change, the node takes that for a fetch. The moved channels then get nothing until the next fetch (reasoned, and as before the fix).

**Test.** `TestPreviousOwnerRetainsShardSubscriptionsOfIoredis5` and `TestIoredis5IsDisconnectedIfAllItsShardChannelsMove` fail without the fix. `TestShardSubscriptionOfIoredis5EndsIfItHasFetchedTheMap` guards against duplicates.
`test/knownbugs/testdata/ioredis_5_misses_shard_messages_when_node_returns.single_channel.py` is expected to fail.

**Cost.** The client keeps its outdated map for longer, so a pause of the previous owner also affects the retained channels. A connection without a retention still gets `MOVED` for a new channel of a moved slot.
Version 5 then subscribes at the new owner, but never settles that command (from its source).

**Outcome.** With [one table of libraries](../../client-contract.md), this client has a constant slot map. `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script.
