# A changed tombstone made a replica useless as a source

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** The index of one tombstone had risen on two voters. The third, with an empty disk, rejected their chunks forever.

**Cause.** Only caches verified the hashes of tombstones. A copy sent them unchecked, and a sweep deleted one with a lowered index without raising the horizon to its real index.

**Fix.** No reader passes on a damaged tombstone. The source then refuses a delta, and sends a full pass with its own index as the horizon. It also deletes all tombstones of that replica and raises its horizon, as does a sweep that finds one.
A comparison of two states then allows extra records, which has no test of its own. The replica's records are intact, so it is not quarantined.

**Cost** (reasoned). That replica serves no delta from before the repair. Tombstones from before `upgrade finalize` have no hash, and `shard check` reads none.

**Test.** `TestSourceWithADamagedTombstoneServesAFullCopyAndRaisesItsHorizon` and `TestSweepRaisesTheHorizonAboveADamagedTombstone` failed before the fix.
