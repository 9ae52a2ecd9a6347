# No backup could move layers out of a removed region

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After `region remove`, a backup asked for that region's `--region-destination`, and refused it as unknown. The layers stayed there.

**Cause.** A backup accepted only the destinations of regions with nodes.

**Fix.** It also accepts those of regions with former members.

**Test.** The last step of `TestRemovalIsCanceledAndRegionIsRemovedThroughItsOwnNode`.
