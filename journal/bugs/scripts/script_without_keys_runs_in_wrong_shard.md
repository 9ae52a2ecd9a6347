# A script without keys ran in the wrong shard

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** It got `CROSSSLOT` if it first tested `TIME`, computed for long or caught an arity error.

**Cause.** The search for its shard ran with a time of 0 and the limits of a read, ended at any invalid command, and then chose `default`.

**Fix.** The search has the node's time and the whole step limit, and continues after an error reply. A script that reaches no key joins the shard of its block at `EXEC`. The analysis allows for any number of unpacked arguments of `XREAD`.

**Test.** `TestScriptWithoutKeysRunsInTheShardOfItsFirstKey`, `TestScriptWithoutKeysJoinsTheShardOfLaterCommands`.
