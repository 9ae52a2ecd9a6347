# The limit on copies delayed a catch-up that a quorum needed

Status: fixed

**Found by** an independent check of the [limit on copies](../storage/copies_stall_reads_beyond_cache.md) (a model), on real processes.

**Symptom.** A voter that was busy with uncached reads lacked 300 MB when a second voter failed. The shard accepted no write for 121 to 261 s, against 23 to 65 s without the limit.

**Cause.** Only final passes were exempt from the limit. Links also took turns regardless of priority, so a repair shared the rate with optional copies.

**Fix.** The class of node repairs, which includes catch-ups of replicas with records, is exempt. The catch-up of a voter without records now belongs to that class too.

**Test.** All three cases of `TestRateLimitDelaysNoRepairOrVoterCatchUp` failed before the fix.

**Cost.** Reasoned: these transfers slow uncached reads as they did before the limit.
