# A replacement under another name ignored the restriction of its data

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** `restore --shard acme --as staging --replace` stored the values of the restricted `acme` in all regions that `staging` allowed.

**Cause.** A replacement kept the allowed regions of its target, and did not read those of its source.

**Fix.** If the base names differ, the target must allow no region that the source excludes. A job also reads the layers of a replacement only in the source's present regions.

**Cost.** Such a command needs `shard restrict` of its target first.

**Test.** `TestReplacementOfAnotherNameNeedsTheRestrictionOfItsSource`.
