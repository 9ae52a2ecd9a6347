# Unread replies of pipelined pops exceed the memory limit

Status: fixed

**Found by** an independent check of the fixes of pops (a model), on real processes.

**Symptom.** After 50 null replies, one connection's 1,000 unread `RPOPLPUSH` replies of 4 MB took 1,521 MiB of client buffers, whose limit was 128 MiB.

**Cause.** It was a regression of [keeping every pop's result](full_client_buffers_discard_popped_elements.md). Only an estimate from earlier results limited the pops in flight, and a repeated pop bypassed that window.

**Fix.** The leader logs a pop with a work limit of 64 MiB above its applied work, instead of 512 MiB, which bounds the results whatever the estimate. A skipped pop passes the window again, and a large result raises the estimate at once.
The buffers then took 179 MiB. All shards share 32 MiB of expected results, beyond one pop each. With 64 MiB for each of 40 such shards, the leader's node still took 1,366 to 2,224 MiB at a limit of 1 GiB (three runs).
A leader's active shards therefore share that limit, down to 4 MiB each, which gave 940 to 993 MiB (three runs). The cost is that a pop is repeated once more work than that precedes it.

**Test.** `TestLeaderBoundsTheResultsOfUnexpectedlyLargePops`, `TestShardsOfALeaderShareTheBoundOnUnexpectedlyLargePops`.

The second test first had one seed and a limit of 12 MiB, which 11 of 30 seeds exceed at `ddc51136`. Its shares add up to 7.6 MiB. Each shard that answers before the caller's buffer is full then repeats its refused pops with a whole window,
which only the router's 32 MiB bound, and the order of the answers is random. The test now has ten seeds, and allows 8 MiB plus one window for each such shard that it observes.
