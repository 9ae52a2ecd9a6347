# A restore of large values takes the voters beyond their memory limit

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** With a limit of 1 GiB and 24 processors, restoring 32 shards of one value of 4 MiB each takes 1.1 to 1.6 GiB on all three voters. Most of the excess is outside the Go heap.

**Cause.** Each of a value's up to 64 fragments rewrites the whole record, so all workers read and free blocks of megabytes. glibc kept those in the arena of each thread.

**Failed attempt.** Weighting each fragment by its record's size in the window of loads left the peaks at 1.2 GiB, and made the restore slower.

**Fix.** That of [large replies](../overload/largest_replies_exceed_memory_limit.md). The peaks are now 678 to 733 MiB (two runs), where a run just before had 1,194 to 1,410 MiB.
The fragments still rewrite their record, so that restore of 134 MB took 34 and 51 s on a busy machine.

**Test.** `TestRestoreOfLargeValuesStaysWithinTheMemoryBound` runs that restore with `-bounds`. `TestReadsOfLargeValuesLeaveNoMemoryInTheAllocator` failed 4 of 4 times without the fix.
