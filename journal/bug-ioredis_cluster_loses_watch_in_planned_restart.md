# An ioredis Cluster's blocks ran without their WATCH while a node was stopped

Status: partly fixed

**Found by** an independent check of the fixes (a model).

**Symptom.** Counters summed to 2,832 after 2,848 acknowledged increments.

**Cause.** The client sent `WATCH` and `MULTI` to [random nodes](bug-ioredis_cluster_reorders_writes_after_node_stops.md). At the substitute, [the check for a
lost `WATCH`](bug-ioredis_cluster_loses_watch_when_node_is_added.md) covered only the first block.

**Fix.** A node that does not serve the slot answers such a `WATCH` with `MOVED`, and checks every such block. Both therefore succeed only at the substitute. A
node recognizes a `Cluster` after 24 commands with hash tags; any other needs the guide's options.

**Test.** `TestRandomNodeAcceptsNeitherWatchNorItsBlock`.

**Cost.** Until the stop is noticed, that `WATCH` fails.
