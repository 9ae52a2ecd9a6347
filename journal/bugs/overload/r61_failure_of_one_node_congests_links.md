# The failure of one node congests the links for as long as it is down

Status: open

**Found by** an independent check of congestion (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** 12 nodes and 12,000 tiny shards. Each busy node has 2,000 leaders and 1 Mbit/s of each link, as in the runs on 96 nodes. Before the fault, the busiest link is 20% used. One of frankfurt's two nodes is killed.
  Values have 100 bytes, so the forwarded reads take a tenth of a link.
- **Symptom:** until the end of the run, 40 s later, 18% of frankfurt's reads and 50% of its writes fail, and about 11% of the writes in mumbai and virginia. Node leases between healthy nodes expire 0.8 times a second.
  The links are the limit: after the elections the busiest event loop is 17% to 44% busy. Control (no kill): 0 of 108,253 fail.
- **Cause:** the substitute learners, whose control traffic has no budget.
  1. After 1 s of silence (`substituteDelay`), `planSubstitutes` (internal/placement/controller/substitutes.go:74) gives every shard with users a learner on the substitute, during the elections.
     Only the copy's records are paced. Its stage request, the entries that change members and readers, and the messages that start the replica are not.
  2. In second 4, a build with counters sent 458 KB on a link of 250 KB/s: appends 104 (25 before the fault), snapshots 86, prefetches 39, pushes 47, cache openings and updates 52, stage requests 16. Forwarded reads had 21.
  3. Both existing limits miss this case. `exceedsReturnLimit` (limiter.go:90) applies only after a region's return. `pollCongestion` (substitutes.go:86) needs three slow or silent peers, but the queue is on the replication connection, and heartbeats stay timely.
  4. The queue delays the acknowledgements of the substitute's caches. Their revocations become overdue from second 5 (lease/grantor.go:140), which ends the substitute's node leases, and with them its other grants and leaderships.

  | Build | Failures after 5 s, of 109,000 | Last failure |
  | --- | --- | --- |
  | Unchanged | 10,180 | The end of the run |
  | Without caches | 5,620 | The end of the run |
  | Without substitute learners | 0 | 3.9 s |
  | With `exceedsReturnLimit` applied to all steps | 3,193 | The end of the run |

- **Scope:** with 3 nodes per region, two busy regions and 1.16 Mbit/s per node, the last failure ended after 4.4 and 5.4 s, near the 6.3 and 7.6 s of the record. `LINK_MBIT_S` sets the script's links.
- **Repeated:** 3 of 3 (10,180 to 10,505 failures), and in three runs of an earlier script. The host's load average was between 15 and 110.
- **Untried fix:** charge each substitute learner's stage request, member change and start to the link budget, and add none before the elections have ended. Limiting the steps alone is not enough. Caches alone served the region in the passing build.

**Test.** `test/knownbugs/testdata/slow/r61_failure_of_one_node_congests_links.py`.
