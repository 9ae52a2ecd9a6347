# Parallel simulations shared their shard locks

Status: fixed

**Found by** `TestSeedDeterminesRun`, whose seed 3 failed once on a busy machine, and then passed 50 times alone.

**Symptom.** Runs of one seed had different fingerprints. With 24 parallel seeds and `GOGC=20`, seed 3 failed 5 times in about 16 rounds.

**Cause.** The locks of shards were one array for the whole process. The sweep that adds hashes only tries its lock, and repeats its step if that is held, which a simulation on another goroutine could cause.
A list of the scheduled events with their stacks showed that step as the first difference. A real node has one store, so it was not affected.

**Fix.** Each engine has its own locks, which costs 24 KiB per engine.

**Test.** `TestShardLockBelongsToOneEngine`, and `TestSeedDeterminesRun`.
