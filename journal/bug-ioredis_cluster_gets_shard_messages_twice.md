# An ioredis Cluster got shard messages twice

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** After a node was added, each `SPUBLISH` on a moved channel was delivered twice, without end.

**Cause.** `ClusterSubscriberGroup._resubscribe` subscribes at the new owner, and relies on the previous one to end the subscription, as Valkey does. sunkv kept
it.

**Fix.** On a connection named `ioredis-cluster(ssubscriber)`, a node ends the subscriptions of foreign slots 400 to 600 ms after it sees a change, and pushes
`sunsubscribe`, which makes the client fetch the map. The new owner starts none in the first second. If the client has not repeated its other subscriptions
after 2 s, it has fetched an outdated map, and the node closes the connection so that it subscribes anew. The two subscriptions can still overlap briefly if the
nodes see the change over 400 ms apart (reasoned).

**Test.** `TestShardSubscriptionOfIoredisEndsWhenItsSlotMoves`.

**Cost.** A moved channel misses about half a second of messages, where Valkey misses a round trip. Each such connection wakes five times a second.
