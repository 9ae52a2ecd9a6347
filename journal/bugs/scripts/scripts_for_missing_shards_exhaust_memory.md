# A pipeline of scripts for missing shards exhausted a node's memory

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** 4,000 scripts that each return 8 MB made a node with a limit of 1 GiB exit.

**Cause.** One job ran all waiting requests of a missing shard, and kept all results. Such jobs also took the workers of existing shards.

**Fix.** A job ends after 5 ms or 1 MiB, and its results are delivered before the next starts. A large result does not wait for the catalog, so its script can run twice. Dry runs have their own workers, and slow shards separate ones.

**Test.** `TestScriptsForAMissingShardReturnEachLargeResultBeforeTheNextRuns`.
