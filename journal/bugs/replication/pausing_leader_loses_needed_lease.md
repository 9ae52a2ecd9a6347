# A pausing leader gave up its lease although no other leader could be elected

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** One of three nodes was down, and the leader paused for 0.7 to 1.5 s at a time. Six runs had 60 errors and gaps up to 3.8 s, against 6 errors and 2.1 s at `96809ea`.

**Cause.** The node [let its leases lapse](pausing_leader_stops_writes_repeatedly.md) once in each series of pauses. Irregular pauses start many series.

**Fix.** It keeps its lease at a peer that reports all watched nodes of third regions as silent or slow.

**Test.** `TestPausingLeaderKeepsItsLeaseWithoutAThirdRegion` failed before the fix. Six runs of the original script had no error and gaps up to 1.9 s, while six simultaneous runs of `96809ea` had 6 errors and 2.1 s.
Three runs beside other tests had 21 errors and gaps up to 2.2 s; the longest pauses come close to a command's deadline.

**Limit** (reasoned). A node lease covers all shards of two nodes. While a third region is reachable it still lapses, which helps the shards with three voters and delays those with two.

**Cost.** None was measured.
