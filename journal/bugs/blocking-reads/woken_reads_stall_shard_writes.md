# Gigabytes of woken reads stall their shard's writes

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** After one `XADD` of 1 MB to 10,000 blocked readers with different arguments, the shard's `SET` commands got `UNKNOWN` for 3.6 s. They had taken at most 40 ms before.

**Cause.** It is a regression of [the wait for woken reads](blocked_reads_miss_entry_beyond_task_output.md), which held back every later entry. Holding back only the entries of their keys was not enough, because entries are applied in order.

**Fix.** The reads share a snapshot of the state that woke them, and the replica continues. It takes another after each entry of their keys, for the reads that are still empty.
With 6,000 readers and up to 50 further `XADD` a second, the slowest write took 0.36 s, against 1.8 s and an error before (one run each).

**Rejected.** A timeout on the wait lets the reads miss a deleted entry again.

**Cost.** While such reads run, each entry of their keys is applied alone. Writes still wait once the slowest read is 256 such entries behind.

**Tests.** `TestWritesPassWokenReadsThatStillSeeEachState`, `TestDeferredReadDelaysNoWrite`, `TestEmptyDeferredReadVisitsTheStateAfterEachWriteToItsKeys`.
