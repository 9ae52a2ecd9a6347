# A backup never ended if one access to its directory blocked

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** The job was still running long after its retry timeout.

**Cause.** The directory store ignored its context, and had no timeout.

**Fix.** Its calls run in a goroutine that is abandoned after 30 s without progress. That goroutine keeps a thread until the file system answers.
With 512 of them, further calls to that directory fail at once, because 10,000 threads would end the process (`TestAbandonedCallsOfADirectoryAreLimited`, which fails without that limit).

**Test.** `TestBlockedDirectoryTimesOut`.

**Regression.** A later change repeated the read of the base's manifest inside each attempt of a task, which multiplied the timeouts: the job still ran after 150 s. Only a full backup now repeats that read. The original script showed this.
`TestUnreadableBaseIsReadOncePerAttemptOfItsPartition` counts the reads, and fails with that change: 9 instead of 3.
