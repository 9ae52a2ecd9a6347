# A repeated `shard create` failed for a name with inherited regions

Status: fixed

**Found by** a review of the code (a model).

**Symptom.** `shard create NAME` without `--regions` succeeded for the name of a dropped, restricted shard, and failed when it was repeated.

**Cause.** The repetition compared the inherited regions with the empty request.

**Fix.** A request without regions accepts those of the existing shard.

**Test.** `TestCreateWithoutRegionsCanBeRepeated`.

**Cost.** None.
