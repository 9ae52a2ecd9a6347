# A restore replaced an archive's own restriction

Status: fixed

**Found by** an independent check of the fixes of backups (a model).

**Symptom.** An archive with other regions than its base name was restored in an excluded region. This was never released.

**Cause.** The restore always preferred the base name's regions.

**Fix.** It uses the regions that both allow, and asks for `--regions` if those are too few.

**Test.** `TestReservedArchiveIsListedAndFollowsARestriction`.
