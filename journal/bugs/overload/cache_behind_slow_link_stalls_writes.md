# A cache behind a slow link stopped the home region's writes every 5 s

Status: fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** While the link to a learner was too slow for its shards, 24% to 39% of the home region's writes failed.

**Cause.** The lagging learner's node got a cache, with a grant at once. Its notices and its revocation queued behind the learner's appends, and the penalty of 5 s started the cycle again.

**Fix.** [That learner is paused](learner_backlog_stops_all_requests_of_region.md), and its node gets no cache of the shard until it has caught up. The pause alone left 854 of 8,925 writes failing.

For a node without a replica, the penalty doubles with each repetition, up to 40 s. It also gets no cache while [its link has a queue](../../message-budget.md), and its revocation bypasses that queue.
Each new subscription still built a queue of over a second, so after a change of timing up to 81 of 2,057 writes failed, in 10 of 12 schedules. Effects above 4 KiB now omit their values while acknowledgements are 200 ms late, and none fails in 18.

The penalty of a replica now doubles too, up to 20 s, while its node answers heartbeats. A reader that was late for every write had stopped its shard 8 times in 45 s, and does so 4 times.
A handoff waits only for the first 5 s of a penalty. With a limit of 40 s, simulator seed 270114004506 at 835eb62d had a reader without a lease 40 s after its faults.

**Cost.** A reader that is late twice within 40 s forwards its reads for 10 or 20 s instead of 5 s.

**Test.** `TestPenaltyOfALateReaderGrows` failed before that change. `TestLearnerBehindASlowLinkLeavesItToOtherRequests`, `TestCacheBehindASlowLinkFailsNoWrite` and `TestPenaltyOfALateCacheGrows`. On real processes, 0 of 9,001 writes fail.
