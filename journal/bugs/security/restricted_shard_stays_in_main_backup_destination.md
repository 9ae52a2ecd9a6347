# A restricted shard's earlier layers stay in the main backup destination, and nothing reports them

Status: open

**Found by** an independent check of access and residency (a model). Its figures and line numbers are of 44e360f7. No fix has been attempted.

- **Trigger:** a backup job, `shard restrict --wait`, and two more backups with `--region-destination`, one of them `--full`, without `--keep`.
- **Symptom:** the first layer, with the unencrypted value, stays in the main destination. `restrict --wait`, both backups and `status` do not mention it.
- **Cause:** internal/control/backupjob/backup_partition.go:219 `selectRegion` chooses only the destination of new layers. Only retention deletes objects.
- **Repeated:** 3 of 3. Control (the restriction precedes the first backup): exit 0.
- **Same mistake:** a region's destination after a restriction that excludes that region, and a dropped shard (inferred).
- **Untried fix:** a backup whose base has a shard in a destination that is no longer allowed should warn, and name those backups. Add a command that deletes or moves one shard's layers.

**Test.** `test/knownbugs/testdata/slow/restricted_shard_stays_in_main_backup_destination.py`.
