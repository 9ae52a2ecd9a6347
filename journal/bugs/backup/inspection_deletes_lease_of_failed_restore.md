# A restore of one shard deleted the lease of a failed restore

Status: fixed

**Found by** an independent check of the operator's tools (a model).

**Symptom.** After an incomplete restore in another cluster, the advised restore with `--as` succeeded. The first cluster's `--keep` then deleted that backup at once.

**Cause.** A cluster has one lease for each backup, and any complete restore deleted it.

**Fix.** Only a complete restore of all shards does.

**Cost.** After a restore with `--shard` in another cluster, the backup is kept for a day.

**Test.** `TestRetentionKeepsABackupThatAnotherClusterRestores`.
