# A retained copy from before a replacement was never deleted

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** After `restore --replace`, `shard restrict --wait` and `node remove` never ended, and the data stayed in the excluded region.

**Cause.** The copy keeps its former name. That resolved to the successor, whose leader was asked about the old shard id.

**Fix.** `Router.ResolveID` takes a name and an id. If the name has another shard or none, it asks the catalog for the id's present name. Its failure permits no deletion.
Copies, orphans, stale replicas, checks and the comparison of archives use it. The readiness check of fenced replicas looks up the other name too.

**Test.** `TestRestrictionDeletesACopyFromBeforeAReplacement`.
