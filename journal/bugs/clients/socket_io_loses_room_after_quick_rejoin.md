# Socket.IO lost a room that a user left and joined again at once

Status: fixed

**Found by** an independent check of the client libraries (a model), on real processes.

**Symptom.** With the sharded adapter on node-redis, 6 and 9 of 20 such rooms got no further broadcast. 50749f6 lost none.

**Cause.** In `pub-sub.js` of node-redis 6.4, an unsubscribe command before the subscription's confirmation marks no entry. A new subscription between the two confirmations then sends nothing, and the second one deletes it.
That interval grew when [the end of a subscription got its own round trip](../pubsub/publish_overtakes_unsubscribe.md).

**Fix.** If the unsubscribe command arrives before the first confirmation is written, the node writes both together. All 20 rooms then got their broadcast.

**Test.** `TestEarlyUnsubscriptionIsConfirmedWithItsSubscription`.

**Cost.** The first confirmation, and the replies behind it, wait for up to 1.35 s.

**What remains.** The command can cross the first confirmation, mostly while the client's event loop is busy. `test/knownbugs/testdata/socket_io_loses_room_after_quick_rejoin.py` shows that. The node then receives the
same bytes as from a client that has awaited its subscription, and an immediate reply would let that one count a subscriber that has left. Pairs that overlap for over 1.35 s are separated too, since replies keep their order.

**Final fix.** The end of a subscription [is confirmed without a round trip](../../topic-order.md), and the held confirmation is gone. The script passed, and `TestUnsubscriptionWaitsForNoDirectory` replaces it.
