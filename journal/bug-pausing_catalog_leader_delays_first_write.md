# A first write takes over 5 s if the catalog's leader keeps pausing

Status: open

**Found by** a simulator sweep (a model): seed 8200013239 at `cdf937e`, the only failure of the 20,000 from 8200000001.

**Symptom.** In three regions, both nodes of the catalog leader's region began to pause repeatedly. A write that created a shard had not succeeded 5 s later. Nothing was lost.

**Cause.** The leader's node leases ended 2.6 s after the first pause began, against 1.5 s after a crash. The catalog's election and write then took 1.8 s, and the new shard's election and write 0.8 s.
As in [R11](bug-R11.md), those steps leave no room for a late start.

**Fix.** None has been attempted.

**Test.** `TestFirstWriteWithPausingCatalogLeader` runs that seed, and is expected to fail. Any change of timing can alter what a seed does, so a fix needs a scripted schedule.
