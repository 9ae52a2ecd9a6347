# Recovery built on a quarantined replica

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** At the node of a damaged replica, `backup --salvage` and `shard recover` used that replica while an intact one answered. The
recovery deleted the intact one.

**Cause.** `findNewest` ignored the quarantine, and broke ties by the region of `--admin`.

**Fix.** A replica is quarantined if its own log, or any newer settings in another answer, say so. It ranks after every intact copy and
before the archives. `shard copies` and the plan show it with an id that `--archive` accepts, because it may be the only copy of later
writes. `sunkv recover` needs `--force` to use it, or to delete one that is newer than the source.

**Test.** `TestRecoveryUsesQuarantinedReplicaOnlyOnRequest`.

**Cost.** `shard recover` can start from an older intact copy. Its plan names the quarantined replica and its index.
