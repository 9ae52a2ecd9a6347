# Retention deleted a backup whose restore had just begun in another cluster

Status: fixed

**Found by** an independent check of the operator's tools (a model), by reading.

**Symptom.** The restore was accepted, and then failed with missing objects.

**Cause.** Its coordinator wrote the lease up to a second later, and repeated a failed write only after 10 minutes. Retention listed the leases once, before it deleted the summaries.

**Fix.** The command writes the lease, and then reads the summary again. Retention lists the leases again after it has deleted the summaries, and writes back those with a lease. A failed write of a lease is retried.

**Limit.** If the coordinator fails between that deletion and the second listing, the summary stays deleted.

**Test.** `TestRetentionSurvivesAnIncompleteListingAndRefusesALateRestore`.
