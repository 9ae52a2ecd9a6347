# A message just after an unconfirmed subscription is missed

Status: partly fixed

**Found by** an independent check of frameworks (a model), on real processes.

**Symptom.** With the pub/sub layer of `channels_redis`, at most 1 of 20 users got the message that followed `group_add`. The library does not wait for the confirmation of `SUBSCRIBE`.

**Cause.** A node held every change of subscriptions for 5 ms to batch it, also for its own publishers.

**Fix.** A node sends a change at once unless it has done so in the last 5 ms. Its own publishers reach its subscribers of a channel without waiting for a directory. Other regions still need a one-way delay.
Two connections are served concurrently, so a `PUBLISH` that follows within a fraction of a millisecond can still come first: 1 to 4 of 20 did on an overloaded machine. The cost is one more update per burst of subscriptions.

**Test.** `TestSubscriptionReachesPublishersWithoutABatchingDelay`.
