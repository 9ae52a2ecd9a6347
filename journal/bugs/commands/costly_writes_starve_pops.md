# Costly scripts stop all pops of their shard

Status: fixed

**Found by** an independent check of pops (a model), on real processes.

**Symptom.** Beside five clients with scripts of 1.5 million steps, none of 20 pops succeeded.

**Cause.** It was a regression of [the lower work limit of pops](pipelined_pops_exceed_memory_limit.md), which counts the work of all writes. Each repeat joined the end of the same queue.

**Fix.** If a pop misses that limit behind results of pops that are less than an eighth of it, its leader gives pops the limit of other writes for 10 s.

**Cost.** During that time, results that grow suddenly are bounded by 512 MiB, not 64 MiB.

**Test.** `TestCostlyWritesDoNotStarvePops`.
