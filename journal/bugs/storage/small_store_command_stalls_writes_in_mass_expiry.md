# A small `STORE` command delayed writes in a mass expiry

Status: fixed

**Found by** an independent check of [the fix for stored results](maintenance_falls_behind_collections.md) (a model), on real processes. That fix caused it.

**Symptom.** 600,000 keys of a shard expired together while a client repeated a `SUNIONSTORE` of one member. A small `SET` in that shard repeatedly took 180 to 270 ms. Answers stayed right.

**Cause.** `EstimateGrowth` counted each `STORE` command as 262,144 records, so the shard proposed as many maintenance entries as the node allows. Writes waited behind them.

**Fix.** A `STORE` command counts only its arguments. [The shard's growth](maintenance_falls_behind_periodic_bursts.md) accounts for large results.
The tenth slowest `SET` took 11 to 18 ms in three runs, against 176 ms before. [Large writes](large_writes_stall_writes_in_mass_expiry.md) still cause a similar delay.

**Test.** `TestStoreCommandRecordEstimateIsBoundedByArgumentCount` failed before the fix. `TestMaintenanceKeepsUpWithExpiringCollections` passes unchanged.

**Cost.** Maintenance of large results gains one entry per plan instead of starting at the limit. With 15,000 and 25,000 expiring stored members per second,
a shard stayed at 2 and 4 MB, in one run each.
