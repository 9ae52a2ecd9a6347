# A salvage without the catalog revived a dropped shard, and omitted allowed regions

Status: fixed

**Found by** a review of the manual's limits (a model).

**Symptom.** The only remaining replica had missed a drop or a restriction, or only a retained copy remained. The restore brought the shard back, or placed it in any region.

**Cause.** Only the catalog was asked for drops and restrictions, and a copy recorded no settings.

**Fix.** Without the catalog's answer, a salvage asks all responding nodes for their stored notices. From version 6 on, a copy records its allowed regions.
If nothing has them, the file names a region that no cluster has, so every release refuses the shard without `--regions`.

**Cost.** One more query of all nodes for each such shard. A node then keeps an index of its notices in memory.

**Limits.** A drop or a restriction of which no responding node has heard is missed, like any other write.

**Test.** `TestSalvageWithoutTheCatalogUsesTheNoticesOfOtherNodes`, `TestSalvageOfACopyWithoutTheCatalogHasItsRegions` and `TestSalvageOfACopyWithUnknownRegionsIsRestoredOnlyWithRegions`.
