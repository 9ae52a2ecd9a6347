# A resumed node overwrote later writes of node-redis

Status: partly fixed

**Found by.** An independent check of the client libraries (a model).

**Symptom.** One of a region's two nodes was paused for 3 s. Two `SET`s of a cluster client both got `OK`, and the earlier one remained.

**Cause.** The other node announced itself as the substitute, so the second `SET` went there. The resumed node then ran the first.

**Fix.** The node [refuses writes that waited during a pause](bug-resumed_node_replays_acknowledged_write.md). For node-redis and an ioredis `Cluster`, which follow substitutes, that applies from 1 s on,
and no `MOVED` or push names a substitute sooner. [`CLUSTER SLOTS` does](bug-slot_map_names_substitute_before_pause_limit.md).

**What remains.** Two connections have no common order. If the network delays a write, or its node still forwards it, while the client changes its slot map, a later write can pass it.
Await a write before sending one that must follow it, put both in one block, or use a standalone client.

**Test.** `TestShortPauseAffectsOnlyClientsThatFollowSubstitutes`.

**Cost.** Those clients get `UNAVAILABLE` for the writes that arrive during a stall of 0.8 to 1 s or more. node-redis learns of a change after 0.8 to 1 s instead of 0 to 1 s.
