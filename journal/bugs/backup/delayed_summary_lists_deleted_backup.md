# A delayed summary listed a deleted backup as complete

Status: fixed

**Found by** an independent check of backups (a model), by reading.

**Symptom.** A coordinator was paused just before its write of a summary. Its successor finished the job, and a later `--keep` deleted that backup. The write then arrived, and `backup list` showed a complete backup without objects.

**Cause.** The store has no conditional write with which a successor could fence the request, and the list read only summaries.

**Fix.** The list also looks for each backup's cluster data, which retention deletes first, and reports an error without it. The next `--keep` deletes the summary again.

**Cost.** One more listing per namespace.

**Test.** `TestSummaryThatArrivesAfterItsDeletionIsNotListedAsComplete` failed before the fix. It writes the summary itself, in place of a paused node.
