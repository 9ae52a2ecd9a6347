# A node whose disk stalled only reads kept its leases

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** The leader's reads of files blocked, while its syncs succeeded. Every read of an uncached key got `TRYAGAIN` for the whole 50 s, and the node did not exit.

**Cause.** Renewals and the watchdog observed only log writes and applies.

**Fix.** The store counts the reads that wait for the disk. If some are pending and none finishes for a second, the node acts as if its apply worker were stalled. It exits after 30 s of that.
The slowest read then took 3.6 s.

**Limit.** Only Linux builds without the race detector count reads. A disk that still completes some reads does not count as stalled.

**Test.** `TestOnlyReadsWithoutProgressCountAsAStall`.
