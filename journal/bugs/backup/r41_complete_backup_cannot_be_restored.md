# Retention deleted the last restorable backup in favor of damaged ones

Status: partly fixed

**Found by** an independent check of backups (a model).

**Symptom.** After one flipped bit in a full layer, later backups extended it, and `--keep` deleted the intact one.

**Cause.** A backup compared only the sizes of earlier layers, and a failed check had no effect.

**Fix.** Retention verifies the newest complete backup before it deletes one, and any check makes the next backup save its damaged shards in full. Each deletion therefore reads a whole backup.

**Still open.** A backup that deletes nothing does not read the layers that it reuses. After damage that keeps a layer's size, each such backup is complete and does not restore that shard, until a check finds the damage or the shard is saved in full.

**Failed attempt.** `saveSnapshot` called `verifyMerge` for every shard that reuses a layer, so a damaged shard was saved in full. The backup after the flipped bit then passed its check. These are single runs on three nodes, at a machine load of 70 to 180:

| Measurement | Without | With |
| --- | --- | --- |
| Backups in 30 s with `--every 2s --max-rate 1`, of an unchanged shard of 20 MB | 14 | 1 |
| CPU seconds per GB for an unchanged backup of 247 MB in a directory (`BenchmarkJobs`) | 1.78 | 5.71 |
| Its duration, at the default `--max-rate` | 0.86 s | 0.91 s |

Small clusters could afford that. But every backup then reads all data at `--max-rate`, so its duration follows the size of the data, and not that of the changes: by calculation, 83 minutes for 1 TB per node at the default.
No other backup starts meanwhile, which brings back [a fixed bug](retention_verification_blocks_backups.md) for every backup of a large cluster, on an intact store too. It also breaks the promise that no record of an unchanged shard is read. The change was discarded.

**No fix exists** within that promise. Only a read of all its bytes reveals the decay of an object: its size, ETag and modification time stay the same.
A verification after the commit, as before a deletion, reports the damage only once the backup is listed as complete.

**Test.** `TestRetentionKeepsTheLastRestorableBackup`. `TestCompleteBackupRestoresAfterDamageOfAnEarlierLayer` is expected to fail, and requires the backup after a check to restore.
