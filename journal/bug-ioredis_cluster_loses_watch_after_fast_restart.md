# An ioredis `Cluster` loses its `WATCH` if a crashed node restarts at once

Status: open

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** Clients with RESP3, few commands and without the guide's options overwrote about 130 of 2,450 confirmed increments.

**Cause.** From reading: a node that returns within 0.3 s never leaves the slot map, so [the check](bug-ioredis_cluster_loses_watch_in_planned_restart.md)
records no stop.

**Fix.** None has been attempted. A change of a peer's boot id could count as one.

**Test.** `test/knownbugs/testdata/ioredis_cluster_loses_watch_after_fast_restart.py`, which is expected to fail.

**Cost.** None.
