# Maintenance fell behind expiring collections

Status: fixed

**Found by** an independent check of [the fix for hot shards](bug-maintenance_falls_behind_hot_shard.md) (a model), on real processes.

**Symptom.** One shard took 500 expiring hashes of 50 fields per second. With about 2 MB of live data, it grew by 1.9 MB/s. Answers stayed right.

**Cause.** The number of maintenance entries followed the written keys, but an expired collection leaves a record per element. A plan also assumed that each entry runs
512 timers, although one stops after 1,024 deleted records. The next entry then met an expiry that it had not declared.

**Fix.** The estimate also counts the arguments of commands that add data. A plan counts the garbage of its timers, so each entry starts where the previous one stops.
The effect of an entry is unchanged. The same load now stays at 2 to 3 MB.

**Test.** `TestMaintenanceKeepsUpWithExpiringCollections` failed before the fix.

**Cost.** Reasoned: a plan with several entries reads their garbage once more, on a read worker. The elements that a command such as `SUNIONSTORE` copies are not in the estimate,
and a sustained load of those was not tested.
