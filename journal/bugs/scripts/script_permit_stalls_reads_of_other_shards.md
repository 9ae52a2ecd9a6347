# Scripts that waited for a memory permit stalled the reads of other shards

Status: fixed

**Found by** an independent check of the [memory permits](concurrent_scripts_exceed_memory_limit.md) (a model), on real processes. No release had it.

**Symptom.** Beside three shards with scripts of 5 MB, trivial reading scripts with four nested `pcall` delayed a `GET` of another shard by up to 2.3 s.

**Cause.** Five threads or 4 MiB needed a permit, and reads waited for it on the workers that all shards share.

**Fix.** The threshold is a sixty-fourth of the memory limit, and stacks count only as far as the steps can have filled them. A read that finds no free permit is repeated as a write.

**Test.** `TestOnlyLargeWorkNeedsAMemoryPermit`.
