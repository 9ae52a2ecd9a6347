# The outage of one region's destination left a backup without any shard

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** The job was incomplete with 0 of 24 shards, although no shard used that store.

**Cause.** Each partition listed every destination, and failed at the first error.

**Fix.** A region's destination that fails for the retry timeout fails only the shards without another one, which keep their base. The backup starts that much later.

**Test.** `TestOutageOfARegionDestinationFailsOnlyItsShards`.
