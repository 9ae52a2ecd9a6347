# No command showed or deleted a superseded shard

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** A write took the name of a shard that a catalog recovery had omitted. Its returning replicas were fenced and kept, also after a
drop of the name, and a removed node with one never exited.

**Cause.** Every command looked only at the shard id in the catalog.

**Fix.** `status` reports such replicas, and `shard copies` lists every shard of the name. `backup --archive ID` saves one, `shard
delete-archive` deletes one, and a drop deletes those in its confirmation. They still keep a removed node running until then, because they
can be the last copies of acknowledged writes.

**Test.** `TestSupersededShardIsReportedSavedAndDeleted` and `TestDropDeletesOnlyConfirmedPredecessors`.

**Cost.** `shard copies` makes each node scan the names of its replicas and copies.

**Rejected by reasoning.** Letting a drop's notice delete all older shards of the name: it would destroy data on returning disks that the
operator had never seen.
