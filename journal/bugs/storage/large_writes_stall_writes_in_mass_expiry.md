# Large writes delay small ones in a mass expiry

Status: open

**Found by** an independent check of maintenance (a model), on real processes. [The fix for periodic bursts](maintenance_falls_behind_periodic_bursts.md) caused it.

**Symptom.** 600,000 keys of a shard expire together while a client repeats an `XADD` of 150 kB. The ten slowest small `SET` commands in that shard take 97 to 171 ms
in two runs, against 18 to 51 ms on 96809ea. Another shard's writes are not delayed, and answers stay right.

**Cause.** `backlogGrowth` adds maintenance entries while a shard with a backlog grows. The shard's size does not distinguish permanent data from expiring data.
Writes wait behind those entries, whose limit shrinks only when a plan takes over 400 ms.

**Failed attempt.** Without `backlogGrowth`, the ten slowest took 19 to 37 ms, but expired data accumulated: `TestMaintenanceKeepsUpWithPeriodicBursts` and
`TestMaintenanceKeepsUpWithExpiringCollections` failed. Measuring the growth of expired data alone was not tried, for lack of time.

**Test.** `test/knownbugs/testdata/large_writes_stall_writes_in_mass_expiry.py` shows it. Its control passes.
