# An ioredis `Cluster` loses its `WATCH` if a crashed node restarts at once

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** Clients with RESP3, few commands and without the guide's options overwrote about 130 of 2,450 confirmed increments.

**Cause.** A node that returns within 0.3 s never leaves the slot map, so [the check](ioredis_cluster_loses_watch_in_planned_restart.md)
records no stop.

**Fix.** That check no longer depends on a stop: the client's handshake identifies its connections.

**Test.** `TestMasterRefusesBlockWhoseWatchWasOnALostConnection` without a substitute, and `TestIoredisClusterKeepsWatchAndOrderAfterALostConnection`.

**Rejected.** Counting a change of a peer's boot id as a stop would miss a connection that closes without one.

**Cost.** That of the check.
