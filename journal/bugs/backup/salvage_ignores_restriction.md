# A salvage from a lagging voter omitted a restriction

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The restored shard had no allowed regions, although the catalog knew them during the salvage.

**Cause.** The catalog was asked only if the source was a retained copy.

**Fix.** It is asked for every source, and its failure no longer fails the salvage.

**Test.** `TestSalvageFromALaggingVoterHasTheCurrentRegions`.

**Cost.** One catalog read for each salvaged shard.
