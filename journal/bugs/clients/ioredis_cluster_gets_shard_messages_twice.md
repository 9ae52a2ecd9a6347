# An ioredis Cluster got shard messages twice

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** After a node was added, each `SPUBLISH` on a moved channel was delivered twice, without end.

**Cause.** `ClusterSubscriberGroup._resubscribe` subscribes at the new owner, and relies on the previous one to end the subscription, as Valkey does. sunkv kept
it.

**Fix.** On a connection named `ioredis-cluster(ssubscriber)`, a node ends the subscriptions of foreign slots 2.5 s after it sees a change, and pushes
`sunsubscribe`, which makes the client fetch the map. Until then, [each message selects one of the two owners](ioredis_cluster_misses_shard_messages_when_node_is_added.md).
If the client has not repeated its other subscriptions after 2 s more, it has fetched an outdated map, and the node closes the connection so that it subscribes anew.

**Test.** `TestShardSubscriptionOfIoredisEndsWhenItsSlotMoves`.

**Cost.** Each such connection wakes five times a second.
