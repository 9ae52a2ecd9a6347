# A subscription got messages twice after a failover

Status: fixed

**Found by** an independent check of the Go client (a model).

**Symptom.** A subscription moved from a stopping node to one that was farther from the publisher and had another subscriber. It got 13 messages again.

**Cause.** A node delivered a message to the subscribers that it had at its arrival, including those that subscribed after the `PUBLISH`.

**Fix.** A message carries the sequence of the last update that the publisher's directories had from each receiving node. Only subscriptions made before that
update get it. A confirmed subscription has been in an update to every reachable directory, so it still gets all later messages.

**Test.** `TestMessageInTransitPrecedesANewSubscription`, and `TestMessageSkipsSubscriptionsMadeAfterItsPublication`, which failed without the fix.

**Cost.** A few bytes per receiving node in each message.
