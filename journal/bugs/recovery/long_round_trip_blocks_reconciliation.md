# A node with a round trip above 1.6 s blocked the reconciliation

Status: fixed

**Found by** a trace of the simulator seeds 10200021640 and 270118010789 (a model), which had counted as slightly late.

**Symptom.** After an accepted loss, no shard could be created for as long as one node had such a round trip. In virtual time, every first write was refused for the 2 minutes of the run. Nothing was lost.

**Cause.** The reconciliation needs every node's check, and three constant timeouts were shorter than that node's exchanges. The router's probes allow a round trip of at most 1 s, so the node found no leader of `}cluster`.
Its reads of the catalog had 3 s for a probe and an attempt, and the leader's query of it had 2 s.

**Fix.** Each of the three follows the measured round trip. None changes below 0.75 s.

| Delay in each direction | First write before | After |
| --- | --- | --- |
| 0.7 s | 7.8 s | 7.8 s |
| 0.9 s | None | 9.3 s |
| 1.5 s | Not run | 14.2 s |
| 2.5 s | Not run | 25.2 s |

That [still misses the bound](delayed_node_prolongs_reconciliation.md). A leader that exchanges no heartbeats with the node has no measurement, and keeps the 2 s.

**Test.** `TestReconciliationEndsBesideNodeWithLongRoundTrips` gets no write without the longer deadline of the reads. Its schedule with 0.9 s failed before the fix, and with 1 s it failed with the leader's constant timeout.
