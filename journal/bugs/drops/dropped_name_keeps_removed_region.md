# A dropped name kept a removed region without saying so

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** After one of a dropped shard's three allowed regions was removed, writes to its name and `shard create` failed with "2 of 2 are live".

**Cause.** The new shard inherits the allowed regions, and the choice of voters omitted the unknown one.

**Fix.** The error names the inherited regions and `shard create --regions`. The name still refuses writes until then, because only an operator may change where its data is stored.

**Test.** `TestCreationNamesInheritedRegionsThatWereRemoved` failed before the fix.

**Cost.** None.
