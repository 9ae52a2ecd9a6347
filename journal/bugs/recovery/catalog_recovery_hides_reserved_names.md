# A catalog recovery lost the count of reserved names

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** After a catalog recovery, `names_reserved` was gone while 200 names were reserved. The metric became negative after their
release.

**Cause.** The rebuild kept the reserved records, and omitted their counter.

**Fix.** The rebuild counts them. A counter that is already wrong stays so until the next catalog recovery.

**Test.** `TestCatalogRecoveryKeepsCountOfReservedNames`.

**Cost.** None.
