# Brief disk stalls made leaders oscillate

Status: fixed

**Found by** an independent check of [the detection of repeated stalls](repeatedly_stalled_disk_keeps_leader.md) (a model), on real processes and before any release.

**Symptom.** With stalls of 0.7 s about every 1.5 s, a node's shards changed their leader 11 to 13 times in 45 s. No request failed.

**Cause.** The node stepped down, one longer run without a stall cleared its report, and placement handed the shards back.

**Fix.** A node gets no handoff for 15 s after it has reported syncs of 400 ms, or of 200 ms in three heartbeats in a row, unless the leader's disk is slow too.

**Test.** `TestNodeWithAnIntermittentlyStalledDiskGetsNoLeadershipBack`.

**Cost.** Shards return to a recovered disk 15 s later.
