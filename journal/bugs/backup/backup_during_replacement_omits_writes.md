# A backup during a replacement lacked earlier writes

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** A complete backup had the successor and no archive, so it lacked writes from before its start.

**Cause.** The backup resolved each listed name again, and the archive was not in its listing.

**Fix.** If a name has another id than in the listing, a job or a backup to a file lists again, and saves the new archives.

**Test.** `TestBackupDuringAReplacementHasTheArchive`.
