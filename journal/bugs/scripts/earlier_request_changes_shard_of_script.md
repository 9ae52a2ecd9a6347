# Other clients' requests changed the shard of a script without keys

Status: fixed

**Found by** an independent review of the design (a model), and shown on real processes.

**Symptom.** After another request had reached the work limit, 48 of 50 runs of a script without `KEYS` got `CROSSSLOT`.

**Cause.** The search for its shard took a pooled execution, in which only some fields were reset.

**Fix.** Releasing an execution clears all of it except its scratch space.

**Test.** `TestScriptWithoutKeysRunsInTheShardOfItsFirstKey`.
