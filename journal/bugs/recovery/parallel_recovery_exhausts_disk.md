# Parallel recoveries exhausted a disk

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** With room for several shards on the surviving disk, three runs of `sunkv recover` each recovered none of 16.

**Cause.** A successor takes space beside its source until it is complete. All 16 loaded at once, and the partial ones kept the space.

**Fix.** A node starts a recovery only if four times the size of its running ones and this one fits above the voters' reserves. Otherwise it waits, before the fence, until
the others have ended, and for up to a minute while their predecessors are reclaimed.

**Test.** `TestParallelRecoveriesShareTheFreeDiskSpace` recovered none of six before the fix.

**Cost.** Reasoned: near the reserve, recoveries run one at a time, and at worst one per minute. Commands at different nodes do not know of each other.
