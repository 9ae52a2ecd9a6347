# recover omitted a replaced shard of which only a retained copy was left

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** After `restore --replace`, the replaced shard lost its three voters. `sunkv recover` said that the cluster needed no recovery.

**Cause.** A node listed a retained copy only by its former name, whose present shard had a leader.

**Fix.** Nodes also list the ids of their copies and of the shards that they lead. The plan looks up the present name of each copy whose id no node leads.

**Test.** `TestClusterRecoveryFindsAShardWithOnlyACopyFromBeforeAReplacement`.
