# A backup with a manifest above 1 GiB would have been complete and unreadable

Status: fixed

**Found by** an independent check of backups (a model), from the code. It needs millions of shards in one partition, and was not run.

**Cause.** Only the reader enforced the limit of a metadata object.

**Fix.** The writer enforces it too, so the partition fails, and the backup is incomplete. Nothing splits such a manifest.

**Test.** `TestManifestThatNoRestoreReadsIsRefused`.
