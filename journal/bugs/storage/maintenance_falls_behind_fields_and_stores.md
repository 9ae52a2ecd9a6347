# Maintenance fell behind expiring fields and stored sets

Status: fixed

**Found by** an independent check of [the fix for collections](maintenance_falls_behind_collections.md) (a model), on real processes.

**Symptom.** With about 2 MB of live data, a shard with expiring hash fields or results of `SUNIONSTORE` grew by 0.5 MB/s.

**Cause.** A maintenance plan counted neither the fields that its timers purged nor the records that a `STORE` command created.

**Fix.** A plan counts those fields. A shard that still grows [asks for more entries](maintenance_falls_behind_periodic_bursts.md), and that entry has the cost.

**Test.** `TestMaintenanceKeepsUpWithExpiringCollections` failed before the fix.
