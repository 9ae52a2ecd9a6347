# math.random repeated within a millisecond in reading scripts

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** 2,000 runs returned about 200 distinct numbers.

**Cause.** The seed of a read came from the shard, the millisecond and the arguments.

**Fix.** Reads and dry runs draw a random seed. A first attempt varied the index of a dry run, which the simulator's oracle took for an applied entry.

**Test.** `TestReadingScriptsGetDifferentRandomNumbers`.
