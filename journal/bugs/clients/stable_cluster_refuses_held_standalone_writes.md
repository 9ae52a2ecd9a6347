# A stable cluster refuses a standalone client's held writes

Status: fixed

**Found by** an independent check of the last fixes (a model), on real processes.

**Symptom.** Once any `Cluster` had connected to its node, a standalone ioredis 6 with `maintNotifications: "disabled"` got 119 errors in 232 pairs of `SET` and `PUBLISH`. There was no fault or slot change. Default options got none.

**Cause** (from the code). It is a regression of [the limit on held writes](held_writes_reorder_across_slot_change.md), which applies whenever another node owns the slot. That connection looks like a `Cluster`'s connection to its master.

**Fix.** None was attempted. Applying the limit only just after a change would let a `Cluster` that fetches the map late reorder its writes again (reasoned).

**Test.** `test/knownbugs/testdata/stable_cluster_refuses_held_standalone_writes.py` is expected to fail.

**Outcome.** The watch marks and the delays after a slot change gave way to [one table of libraries](../../client-contract.md). `TestSlotChangeDoesNotAffectASharedConnection` replaces the tests above.
