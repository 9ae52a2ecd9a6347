# A draining region was reported as down

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** While a region's last node drained and served, every node exported `sunkv_region_live` 0 for it. After a minute, that meets the condition of `SunkvRegionDown`.

**Cause.** The metric required the health `Live`, and such a region is `Draining`.

**Fix.** The metric accepts both. A draining region whose nodes are silent is `Suspect`, and still has the value 0.

**Test.** `TestDrainingRegionIsLiveUntilItFails` failed before the fix.

**Cost.** None.
