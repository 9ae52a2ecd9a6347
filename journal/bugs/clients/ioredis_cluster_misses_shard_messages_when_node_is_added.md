# An ioredis Cluster missed shard messages when a node was added

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** 63 of 2,160 messages were lost when a node was added, without any failure.

**Cause.** To [avoid duplicates](ioredis_cluster_gets_shard_messages_twice.md), the previous owner of a slot ended its subscriptions half a second before the new one started any.

**Fix.** The two subscriptions overlap. The previous owner pushes a `sunsubscribe` without a channel, which makes the client fetch the map and subscribe at the new owner,
and keeps its own subscription for 2.5 s. The first node of the region that has a message names in it the one that delivers it to such clients: the slot's owner in its last map
that lasted 1.3 s. Both owners therefore agree on every message without a common clock. The new owner confirms a subscription, and writes its messages, only after 1.6 s, which keeps their order.
A new subscription of such a client at another node than the owner gets `MOVED`, as in Valkey.

**Tests.** `TestMovedShardSubscriptionGetsEachMessageOnce`, `TestNodesOfARegionGetTheSameNodeFilter`, `TestShardSubscriberWithAnOutdatedMapGetsMoved`,
`TestReturningNodeOmitsShardMessagesThatItsSubstituteDelivers`, `TestNodeThatHadAllSlotsConfirmsAShardSubscriptionAfterTheCutover`.

On real processes without network delay, three clients each missed about 1,300 of 95,000 messages before the fix (one run). With it, none was missed, repeated or reordered in 11 runs in which
one or two nodes were added, or a stopped one returned.

**Cost.** For 3.5 s after a change, an `SSUBSCRIBE` of such a client for a moved slot takes 1.6 s. Each shard message has about 11 more bytes between the nodes of a region (peer protocol 4).
A client that needs over a second to subscribe at the new owner misses the messages of the excess, and one whose node stops misses those until it has subscribed again. With Valkey, it misses both whole intervals.
