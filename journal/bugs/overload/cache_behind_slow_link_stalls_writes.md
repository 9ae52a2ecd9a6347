# A cache behind a slow link stopped the home region's writes every 5 s

Status: partly fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** While the link to a learner was too slow for its shards, 24% to 39% of the home region's writes failed.

**Cause.** The lagging learner's node got a cache, with a grant at once. Its notices and its revocation queued behind the learner's appends, and the penalty of 5 s started the cycle again.

**Fix.** [That learner is paused](learner_backlog_stops_all_requests_of_region.md), and its node gets no cache of the shard until it has caught up. The pause alone left 854 of 8,925 writes failing.

**Remaining.** A node without a replica of the shard still gets a new cache 5 s after each revocation. The penalty does not grow. If the effects exceed its link, each cycle can delay writes (reasoned). None fails in `TestCacheBehindASlowLinkFailsNoWrite`, in virtual time and with a deadline of 2.5 s. That case was not run on real processes.

**Test.** `TestLearnerBehindASlowLinkLeavesItToOtherRequests`. On real processes, 0 of 9,001 writes fail.
