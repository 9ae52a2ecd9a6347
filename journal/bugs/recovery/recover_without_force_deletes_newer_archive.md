# `sunkv recover` deleted a newer archive without `--force`

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** After all three voters were lost, the command built on an old retained copy, and deleted the archive with the only copy of an acknowledged write.

**Cause.** It compared its source with the quarantined replicas, and not with the archives.

**Fix.** It also needs `--force` if an archive has a higher index than the source.

**Test.** `TestRecoverIfLostDeletesNoNewerArchive` failed before the fix.

**Cost.** An archive of writes whose loss was accepted can require `--force` too (reasoned).
