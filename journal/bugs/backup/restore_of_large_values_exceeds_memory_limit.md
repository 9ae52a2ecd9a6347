# A restore of large values takes the voters beyond their memory limit

Status: open

**Found by** an independent check of backups (a model).

**Symptom.** With a limit of 1 GiB and 24 processors, restoring 32 shards of one value of 4 MiB each takes 1.1 to 1.6 GiB on all three voters. Most of the excess is outside the Go heap.

**Cause.** Probably that each of a value's up to 64 fragments rewrites the whole record. It was not profiled.

**Fix.** None yet. Weighting each fragment by its record's size in the window of loads left the peaks at 1.2 GiB, and made the restore slower.
The next attempt is to store fragments under their own keys, and to join them once, which needs a cluster version.

**Test.** None.
