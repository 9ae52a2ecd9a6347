# Gigabytes of woken reads stall their shard's writes

Status: partly fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** After one `XADD` of 1 MB to 10,000 blocked readers with different arguments, the shard's `SET` commands got `UNKNOWN` for 3.6 s. They had taken at most 40 ms before.

**Cause.** It is a regression of [the wait for woken reads](blocked_reads_miss_entry_beyond_task_output.md), which held back every later entry.

**Fix.** The replica continues up to the next entry that changes a key of those reads. In the original case, no `SET` failed.

**What remains** (reasoned). Entries are applied in order, so a further write to one of their streams still holds back the others until the reads have run.

**Rejected.** A timeout on the wait lets the reads miss a deleted entry again. A snapshot that the reads share would end the wait, but was not tried.

**Tests.** `TestDeferredReadDelaysNoEarlierWriteToAnotherKey`. `TestDeferredReadDelaysNoLaterWriteToAnotherKey` is expected to fail.

**Cost.** While such reads run, each pass compares the keys of the unapplied entries.
