# A slow commit loses large pops that follow small ones

Status: fixed

**Found by** an independent check of the fixes of pops (a model), on real processes.

**Symptom.** After 50 null replies, 100 pipelined pops of 1 MB took 4 s to commit, and 68 got `UNKNOWN` at the leader's own node.

**Cause.** Small results had widened [the window of pops](r33_blocking_pop_loses_elements_without_fault.md). The leader dropped each proposal's callback after 3 s, and its result cache held only the last results when the pops were repeated.

**Fix.** A replica keeps the callback of a logged pop for another minute, until its entry is applied or replaced, also if it no longer leads. The result then needs no cache.

**Test.** `TestLargePopsOutlastASlowCommit`.
