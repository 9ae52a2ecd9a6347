# An archive deleted records of a copy that a restart took for complete

Status: fixed

**Found by** a review of [interrupted archives](interrupted_archive_never_completes.md) (a model), and reproduced in virtual time only.

**Symptom.** A catch-up installed 2,977 of 4,000 records.

**Cause.** A removed replica can be both archived and retained. If the copy was discarded meanwhile, each further batch of the archive deleted its records, but the copy's cursor stayed on disk until the end. A crash then revived a copy with a gap.

**Fix.** Each batch that deletes records also empties the cursor, so that a restart deletes the rest.

**Test.** `TestRestartRevivesNoCopyThatAnArchiveHasPartlyDeleted` failed before the fix.

**Cost.** None.
