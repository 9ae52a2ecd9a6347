# PUBLISH counted a subscriber that had just left

Status: fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** In a pipeline of `UNSUBSCRIBE c` and `PUBLISH c`, the latter replied 1. So did a `PUBLISH` at another node that followed the reply to `UNSUBSCRIBE`.

**Cause.** The directories answered the query before they had the change.

**Fix.** The unsubscribe commands and `RESET` are confirmed like a subscription: once every reachable region knows. The connection's later commands in the shard
wait for that. A disconnect has no reply to delay, so a node also corrects its own registrations in each result by its current counts.

**Tests.** `TestEndOfASubscriptionIsConfirmedAfterItsDirectoriesKnowIt`, `TestQueryOfAnyRegionFollowsAConfirmedUnsubscribe`, `TestQueryFollowsAnUnsubscribeOfItsNode`.

**Cost.** Ending a subscription takes a round trip to the farthest region, or about a second if one has just failed (reasoned). One lookup per own registration in a result.
