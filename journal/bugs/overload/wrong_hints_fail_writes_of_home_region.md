# Hints for users who never come make 30% of the home region's writes fail

Status: open

**Found by** an independent check of congestion (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** tokyo leads 4,000 shards of 1 KB, with 100 small writes a second, on links of 2 Mbit/s, which `link_mbit_s` states. That is about the link share per leader of the runs on 96 nodes.
  `sunkv hint import` announces 100,000 reads an hour in frankfurt for each shard, from a minute later.
- **Symptom:** from 10 to 60 s after the import, 29% and 30% of tokyo's writes fail with `UNKNOWN`, with a rising trend, and a node lease expires every 3 s. The event loop is at most 33% busy. Control (the same hints for next week): 0 of 5,001.
  Links of 5 Mbit/s pass. Without a volume in the hints, one of four runs failed (10%), at 1.2 and 1.5 Mbit/s. With three hinted regions and 5,000 shards, half of the writes failed, but that run also saturated the event loop.
- **Cause:** `updateCaches` (internal/placement/controller/caches.go:117) invites a cache for every hinted shard in one pass. No limit applies: invitations are no steps, and `InviteCache` (replication/multiraft/cache_messages.go:31)
  checks only heartbeats, which have their own connection and are not late yet. A build with counters sent 380 KB in the first second on a link of 190 KB/s: cache openings 143, pushes 70, invitations 55, stage requests 41, grants 30.
  Each cache has its grant before it has acknowledged anything, so writes wait for it. After 3 s, 287 revocations were overdue, which ends the node lease (replication/lease/grantor.go:140).
  The additions of the learners then keep the link full, with 100 to 400 KB/s of snapshots, appends and prefetches outside the link budget.
- **Repeated:** 3 of 3, one of them at 1.2 Mbit/s.
- **Same mistake:** mass_arrival_fails_writes_of_home_region. A forecast wave whose copies are late takes the same path (by reading).
- **Untried fix:** pace invitations and the additions of learners by the node's share of the link. Grant to an invited cache only after its first read, or after it has acknowledged its opening in time.

**Test.** `test/knownbugs/testdata/slow/wrong_hints_fail_writes_of_home_region.py`.
