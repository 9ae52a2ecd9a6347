# A deferred read missed an entry of its second stream

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** A read waited for two streams. A large `XADD` to the first woke it, along with over 4 MiB of other reads, without satisfying it. It then missed an entry that was added to the second stream and deleted.

**Cause.** The first fix of [the stall behind such reads](woken_reads_stall_shard_writes.md) held back only changes of the waking write's keys.

**Fix.** It holds back changes of any key of those reads.

**Test.** `TestDeferredReadPrecedesAWriteToItsSecondStream`. A cluster test in virtual time did not show the bug, and was dropped.

**Cost.** More writes can cause the rest of that stall.
