# `sunkv recover` ignored a rollback wait of the catalog

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** All machines rebooted, and a voter of the catalog stayed down. `sunkv recover` said that the cluster needs no recovery and exited with 0, while no shard could be created.
For a waiting shard that an earlier recovery had created, it took 101 s instead of 11 s to fail.

**Cause.** [The earlier fix](recover_reports_success_during_rollback_wait.md) covered only the shards that the plan lists, which are never system shards.
A recovered shard first needs a barrier, whose timeout counted as a temporary error and was retried.

**Fix.** The plan asks the voters of each system shard without a lease holder for their waits, and has the new field `catalog_wait`. The command prints it and recovers what it can,
because giving up a replaced directory can end the wait. It then reads the plan again, and exits with 1 if the wait remains. A barrier that fails during a rollback wait is not retried.

**Tests.** `TestClusterPlanReportsRollbackWaitOfCatalog`, `TestRecoverFailsOnlyIfCatalogWaitRemains` and `TestRecoverIfLostReportsRollbackWaitOfRecoveredShard`. The original schedule passes on real processes.

**Cost.** One query per responding voter of a system shard without a lease holder.

**Limits.** The barrier still takes its 20 s once. A failed catalog lookup still names `catalog recover` as the remedy for a permanently lost quorum, but the command's last line now names the wait.
