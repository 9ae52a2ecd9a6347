# An interrupted archive never completed

Status: fixed

**Found by** an independent check of accepted losses (a model), on real processes. It was a regression of 542a85b.

**Symptom.** A node was killed while it archived 80 forked replicas. After its restart, `backup --archive` could read 4 to 8 of 32 archives. Also without a crash, `shard copies` listed the lost history as a retained copy.

**Cause.** A restart resumed an archive only if its source had to be deleted or replaced. A forked replica is no orphan, so its records were retained. So are those of a voter that is replaced without a comparison.

**Fix.** A start resumes every incomplete archive. A purged replica of an earlier term epoch is not retained. All 32 archives were readable in three runs.

**Tests.** `TestArchiveOfARetainedCopyResumesAfterARestart` and `TestHeldForkedReplicaCostsNoNodeID` failed before the fix.

**Cost.** None.
