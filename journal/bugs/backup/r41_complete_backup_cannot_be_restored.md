# Retention deleted the last restorable backup in favor of damaged ones

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** After one flipped bit in a full layer, later backups extended it, and `--keep` deleted the intact one.

**Cause.** A backup compared only the sizes of earlier layers, and a failed check had no effect.

**First fix.** Retention verifies the newest complete backup before it deletes one, and any check makes the next backup save its damaged shards in full. A backup that deleted nothing was still complete, and did not restore that shard.

**Fix.** A node that reuses a layer reads all layers of that shard as a restore does, before the backup is committed. It saves the shard in full after any failure of that read, because a store can report a damaged object as an I/O error or with any status.
It closes the engine's snapshot first, so the read delays no erasure.

**Rejected.** Skipping the layers whose metadata is unchanged. The size misses every flipped bit. The modification time and the ETag reveal an overwrite, but no decay on the disk, and a copy of the destination changes them.
A checksum that the store returns was computed at the upload. Reading only at intervals, or after the commit, leaves complete backups that do not restore.

**Cost.** Each backup downloads all data at `--max-rate`, so its duration follows the size of the data: by calculation, 83 minutes for 1 TB per node at the default. No other backup starts meanwhile, so that is the shortest interval of a schedule.
Each layer also takes one request, 16 shards at a time, which dominates for small shards: by calculation, 10 minutes for 20,000 shards per node with 10 layers each, at 50 ms per request.
An earlier promise that no record of an unchanged shard is read now holds only for the nodes' disks. This change was discarded once for that cost, and then kept, because a lost backup is worse.
These are single runs on three nodes of a shared machine. The first two rows are from the discarded version, which read the same bytes.

| Measurement | Before | After |
| --- | --- | --- |
| Backups in 30 s with `--every 2s --max-rate 1`, of an unchanged shard of 20 MB | 14 | 1 |
| Unchanged backup of 247 MB to a directory: seconds, and CPU seconds per GB | 0.86, 1.78 | 0.91, 5.71 |
| Unchanged backup of 494 MB, encrypted and to S3 (`BenchmarkJobs -keys-per-shard 20000`) | 0.89, 1.50 | 1.69, 2.87 |
| The same after 1% of changes | 0.79, 5.39 | 2.09, 9.05 |

**Limits.** No backup can notice damage that follows its read. A new full layer is verified while it is written, and is read back only by the next backup. A node of `44e360f7` does not read the layers of its shards.

**Test.** `TestCompleteBackupRestoresAfterDamageOfAnEarlierLayer`, whose damage keeps the modification time, and `TestCompleteBackupRestoresIfTheStoreCannotReadAnEarlierLayer` failed before.
`TestRetentionKeepsTheLastRestorableBackup` now damages the layer at the commit, because earlier damage no longer reaches retention.
