# A Go subscription of a restricted user never left an isolated region

Status: fixed

**Found by** an independent check of the clients (a model).

**Symptom.** 0 of 40 messages arrived in 40 s.

**Cause.** The user could not read the probe's key. The node denied that by itself, which counted as a working region.

**Fix.** After one denial, the probe sends `TIME`, which reads the shard `default` and needs no key. Its connection has `CLIENT DEMAND OFF`. Messages resumed after 8 s.

**Test.** `TestSubscriptionOfRestrictedUserLeavesAnIsolatedRegion`.

**Rejected.** Exempting the probe's key from the rules, because a node must not treat a key name specially.

**Cost.** One further connection per node for such users.

**Limits.** A user without `TIME` needs [`INFO isolation`](go_subscription_without_time_permission_stays_isolated.md).
