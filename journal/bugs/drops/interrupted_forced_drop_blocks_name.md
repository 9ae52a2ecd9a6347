# An interrupted forced drop blocked its name

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** After Ctrl-C during `shard drop --force`, the data was deleted, but the catalog still named the shard. Requests got `TRYAGAIN`,
and backups failed.

**Cause.** Only the operator's command erased the record, after the notice had deleted every replica.

**Fix.** On each node of the record shard, the notice's stored deletion stays pending until the record is erased. The node erases it once
all responding nodes, in a majority of regions, have fenced the shard.

**Test.** `TestForcedDropCompletesAfterItsNodeFails`.

**Cost.** Up to one more query of all nodes per replica of the record shard.
