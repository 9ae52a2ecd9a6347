# A standalone ioredis client is refused because of its own WATCH

Status: fixed

**Found by** an independent check of the `WATCH` fixes (a model), on real processes.

**Symptom.** Once any `Cluster` has used a node, a standalone ioredis 6 with `maintNotifications: "disabled"` and one connection per `WATCH` transaction gets `UNAVAILABLE` for 99 of 100.
It was 49 before [misrouted `WATCH` commands were marked](ioredis_cluster_loses_watch_after_late_map_refresh.md), and 0 in 50749f6. A retry on the same connection succeeds.

**Cause.** Its handshake is that of a `Cluster`'s connection to its master (`mayBeUnannouncedMaster`). `recordForeignShard` refuses its block at a node that does not own the slot, and the mark of `markMisroutedWatch` at the owner.

**Rejected (reasoned, not run).** Marking only the slots that the node once owned, or only after a change of the map, would allow a lost update.
A `Cluster` whose connection to the owner has closed sends the same `WATCH` to its master, and after a fetch of the map sends the block to the owner.

**Test.** `TestStandaloneIoredisIsNotRefusedByOwnWatch` is expected to fail.

**Outcome.** The watch marks and the delays after a slot change gave way to [one table of libraries](../../client-contract.md). `TestSlotChangeDoesNotAffectASharedConnection` replaces the tests above.
