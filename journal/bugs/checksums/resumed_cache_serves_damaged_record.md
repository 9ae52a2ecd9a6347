# A resuming cache got a record that failed its hash

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A leader sent a changed value to a cache that had missed a write. The cache served it on every read.

**Cause.** The scan of changes compared no hash, and no sum covers its result. The chunks of a copy also dropped their hashes unverified, which matters in a shard without a record sum.

**Fix.** Both compare each hash. A mismatch marks the source as damaged, and the cache or the copy starts again elsewhere.

**Cost** (reasoned). A source hashes each record that it sends.

**Test.** `TestCacheDoesNotResumeWithARecordThatFailsItsHash` and `TestRecordThatFailsItsHashIsNotCopied`.
