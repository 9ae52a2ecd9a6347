# A restart took the records of a failed sync for durable

Status: fixed

**Found by** an independent check of disk faults (a model).

**Symptom.** One `fdatasync` of the write-ahead log failed, and the node exited and was restarted without a reboot. It served and acknowledged writes.
Its next cold start refused the store as corrupt. On two voters, that lost acknowledged writes.

**Cause.** Linux keeps the pages of a failed sync in its cache, and marks them clean. Recovery read the records from there and synced the file, which
wrote nothing. On the disk, all later records lay behind a gap.

**Fix.** Every record names the position up to which the log was durable. `rewriteTail` writes all bytes after the highest such position again, with zeros
after the last record, and syncs them. It first evicts the file's cached pages, so that the write does not depend on the block state that the failure left in
them. Since 50749f6 could name a wrong position, the first start on its data writes the whole log again. That closes a gap if the page cache still has its records.

**Tests.** `TestRecoveredRecordsSurviveALaterPowerLoss` models the page cache, fails random syncs (those of recovery too), and opens the disk's contents after
every record. It failed before the fix. `TestRewriteOfAllRecordsClosesEarlierGaps` covers the upgrade.
The first version stored format 4 before that rewrite, so a kill in between skipped it: see `TestFormat3StaysUntilItsLogIsRewritten`.

**Rejected.** Copying the last segment to a new file needs up to 32 MiB of free space, just when the disk may be full. Eviction alone is only advice to the kernel.

**Cost** (reasoned). A start writes the last records and up to 4 MiB of zeros, and reads one or two segments from the disk again. The upgrade writes the log once, about 1 GiB at most.
