# Bursts of `PUBLISH` from several nodes were refused on an idle link

Status: fixed

**Found by** an independent check of the fixes for commands (a model), on real processes.

**Symptom.** Without `link_mbit_s`, three nodes of a region sent bursts over a link without a cap. At a load average of about 85, 6 to 26 of 1,200 messages got `UNAVAILABLE`. The same bytes from one node pass.

**Cause.** Nodes that [share a link](overload_spreads_to_other_shards.md) start with 64 KiB each, and raised that by half only every fourth round trip. At 250 ms, a node thus sent under 1 MB within the deadline, on any link.

**Fix.** A shared window grows every round trip, as that of a single node does, while all its acknowledgments arrive within 1.25 round trips.
These are the refusals in four bursts from each of three nodes, with messages of 10 KB and a round trip of 250 ms, on six seeds in virtual time:

| Burst per node | Before | After | Longest delivery after |
| --- | --- | --- | --- |
| 600 KB | 0, with deliveries of 1.8 s | 0 | 1.1 s |
| 1 MB | 56 to 122 of 1,200 | 0 | 1.3 s |
| 2 MB | 776 to 1,429 of 2,400 | 0 | 1.8 s |

On real processes, with 1.5 MB per node from tokyo to frankfurt, 809 of 1,800 messages were refused before the fix, and none after it (one run each, at a load average of about 100).

**Failed attempt.** Doubling such a window delivered 2 MB in 1.3 s, but a flood on 20 Mbit/s then queued for 257 ms instead of 132 ms.

**Cost.** Floods from three nodes use more of a long link. At 250 ms and 20 to 60 Mbit/s, the mean queue is 60 to 92 ms instead of 5 to 52 ms, and the longest 136 ms instead of 132 ms.
A node whose processor delays acknowledgments by over a quarter of the round trip grows as slowly as before.

**Test.** `TestBurstsFromSeveralNodesPassAnIdleLink` failed before the fix.
