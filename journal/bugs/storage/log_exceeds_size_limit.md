# The write-ahead log reached twice its limit

Status: fixed

**Found by** an independent check of disk limits (a model).

**Symptom.** With a voter down, the log of a healthy node reached 2.2 GiB, against a documented 1 GiB.

**Cause.** A flush was forced only at the limit. The entries that the absent voter needed were then all spilled through the same log before the first segment was removed.

**Fix.** Each segment is removed before the next one is spilled. The flush is forced at five eighths of the limit, by the real size of the files. Within four segments of the limit,
copies pause and Raft entries are appended at 4 MiB/s. The same run now peaks at 871 MiB.

**Test.** `TestSpillGrowsTheLogByOneSegment` failed before the fix.

**A stalled flush.** That throttle alone let the log pass its limit while a flush made no progress. Within two segments of the limit, appends now wait for the flush, and the node
loses its leases as with a stalled disk. `TestLogStaysWithinItsLimitWhileAFlushStalls` failed before that.

**Cost** (reasoned). One more sync per spilled segment. Writes that outrun flushes or spills are slowed earlier.
