# `shard restrict --wait` waited for a superseded shard

Status: fixed

**Found by** an independent check of the operator's tools (a model), from the code. It was not run on real processes.

**Symptom.** The command never returned while a superseded shard of the name had data outside the allowed regions.

**Cause.** It waited for every listed copy, and only an operator deletes that shard.

**Fix.** It exits with 1 and names that shard, as it does for an archive.

**Test.** `TestResidencyWaitFailsOnceOnlyASupersededShardRemains` failed before the fix.

**Cost.** None.
