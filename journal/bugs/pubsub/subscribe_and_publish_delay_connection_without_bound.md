# A connection that subscribed and published got ever later replies

Status: fixed

**Found by** an independent check for regressions (a model).

**Symptom.** With 10 pairs of `SUBSCRIBE` and `PUBLISH` a second, the last reply took 16 s.

**Cause.** Each `PUBLISH` waited for the earlier subscription, and each `SUBSCRIBE` stopped the connection until that `PUBLISH` was done.

**Fix.** A change of subscriptions waits only if an earlier command has named its channel, or for a pattern its shard. The slowest reply then took 0.8 s.

**Test.** `TestSubscriptionDoesNotWaitForPublishOfAnotherChannel`.

**Cost.** Up to 512 hashes per publishing connection.
