# Retention deleted a backup whose restore had just begun in another cluster

Status: fixed

**Found by** an independent check of the operator's tools (a model), by reading.

**Symptom.** The restore was accepted, and then failed with missing objects.

**Cause.** Its coordinator wrote the lease up to a second later, and repeated a failed write only after 10 minutes. Retention listed the leases once, before it deleted the summaries.

**Fix.** The command writes the lease, and then reads the summary again. Retention lists the leases again after it has deleted the summaries, and writes back those with a lease. A failed write of a lease is retried.

**Second fix.** If the coordinator failed between that deletion and the second listing, its successor deleted the objects. No object is now deleted while a lease names a backup without a summary, so the restore completes.

**Rejected.** Writing the summary back from the lease. A lease can also arrive after the deletion of the objects, and the backup would then be listed without them.

**Cost.** That backup is no longer listed, so its restore cannot be repeated. The lease of a failed restore then delays all deletions of objects for up to a day, with a warning.

**Test.** `TestRetentionSurvivesAnIncompleteListingAndRefusesALateRestore`. `TestRestoreSurvivesTheFailureOfACoordinatorThatDeletesItsSummary` failed before the second fix.
