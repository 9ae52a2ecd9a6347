# A mass arrival at small shards makes 15% of the home region's writes fail

Status: open

**Found by** an independent check of congestion (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** tokyo leads 5,000 shards of 1 KB, with 125 small writes a second, on links of 2 Mbit/s, which `link_mbit_s` states. That is about the link share per leader of the runs on 96 nodes.
  Clients in frankfurt start to send 400 reads a second of 100 bytes.
- **Symptom:** from 10 to 60 s after the arrival, 15% of tokyo's writes fail with `UNKNOWN`, and a node lease expires every 3 s. Nothing improves, and only 40% of the shards have a learner after a minute. The event loop is at most 24% busy.
  Control (policy `static`): the same reads are forwarded with 0.6 Mbit/s, and 0 of 6,252 writes fail. Links of 5 Mbit/s pass.
- **Cause:** only the records of a copy have a link budget. The first reads of each shard start a cache, a push and a learner without staging (`canSkipStaging`, internal/placement/controller/steps.go:155), for up to 256 shards at once.
  A build with counters sent 260 to 390 KB a second on a link of 250: pushes and prefills 95, appends of member changes 20 to 75, snapshots 10 to 90, cache openings and closings 30, prefetches 10, checksums up to 35. Forwarded reads had 25.
  Each new holder gets its grant at once, and its acknowledgements and releases wait in that queue. A write to any such shard then waits for the end of the node lease (replication/lease/grantor.go:140), after which all grants are sent again.
  `exceedsReturnLimit` (controller/limiter.go:90) limits steps by the link's share only after a region's return.
- **Repeated:** 2 of 2 (14% and 15%), and once with an earlier script (10%).
- **Same mistake:** wrong_hints_fail_writes_of_home_region, and the substitutes of r61_failure_of_one_node_congests_links.
- **Untried fix:** charge each step that adds a holder or a member to the link budget, about 2 KB. Admit no cache, learner or grant for a node whose replication connection has a queue, measured by the echo of its batches.

**Test.** `test/knownbugs/testdata/slow/mass_arrival_fails_writes_of_home_region.py`.
