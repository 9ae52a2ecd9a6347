# Maintenance fell behind expiring collections

Status: fixed

**Found by** an independent check of [the fix for hot shards](maintenance_falls_behind_hot_shard.md) (a model), on real processes.

**Symptom.** One shard took 500 expiring hashes of 50 fields per second. With about 2 MB of live data, it grew by 1.9 MB/s. Answers stayed right.

**Cause.** The number of maintenance entries followed the written keys, but an expired collection leaves a record per element. A plan also assumed that each entry runs
512 timers, although one stops after 1,024 deleted records. The next entry then met an expiry that it had not declared.

**Fix.** The estimate also counts the arguments of commands that add data. A plan counts the garbage of its timers, so each entry starts where the previous one stops.
The effect of an entry is unchanged. The same load now stays at 2 to 3 MB.

A second check found that expiring hash fields and results of `SUNIONSTORE` still grew by 0.5 MB/s. A plan now also counts the fields that its timers purge, and a `STORE` command
counted as the most records that the work limit allows. Both loads stayed at 1 to 4 MB in three runs each.

**Test.** Each case of `TestMaintenanceKeepsUpWithExpiringCollections` failed before its fix.

**Cost.** Reasoned: a plan with several entries reads their garbage and their expiring keys once more, on a read worker.
The estimate for `STORE` commands [delayed writes, and was removed](small_store_command_stalls_writes_in_mass_expiry.md).
