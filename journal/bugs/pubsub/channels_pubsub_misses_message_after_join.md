# A message just after an unconfirmed subscription is missed

Status: fixed

**Found by** an independent check of the clients (a model), on real processes.

**Symptom.** With the pub/sub layer of `channels_redis`, at most 1 of 20 users got the message that followed `group_add`.

**Cause.** The library does not wait for the confirmation of `SUBSCRIBE`, and a node held every change of subscriptions for 5 ms to batch it, also for its own publishers.

**Fix.** A node sends a change at once unless it has done so in the last 5 ms. Its own publishers reach its subscribers of a channel without waiting for a directory.
Other connections and regions can still overtake an unconfirmed subscription, so the guide's layer, [`sunkv_channels.py`](../../../examples/frameworks/sunkv_channels.py), waits for the confirmation.

**Cost.** One more update per burst of subscriptions. With the guide's layer, a join takes a round trip to the farthest region.

**Test.** `TestSubscriptionReachesPublishersWithoutABatchingDelay`, and `TestGuideRecipesLoseNothingDuringFaults` with `check_channels_faults.py`.
