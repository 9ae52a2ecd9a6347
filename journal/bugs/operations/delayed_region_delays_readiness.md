# One delayed region kept all restarted nodes from being ready

Status: fixed

**Found by** a simulator sweep (a model): seed 8100010411 at `627649b`, the only failure of the 20,000 from 8100000001.

**Symptom.** All nodes restarted while one region had round trips of 1.6 s. The others were ready only after 4.3 s, so their first writes missed the 5 s bound.

**Cause.** A node is ready once every live region has reported its round trips. The delayed region counted as live, and each exchange with it ran into the timeout of 1.5 s.

**Fix.** A node does not await the report of a region to which it measures 750 ms or more. Round trips affect only speed.

**Test.** `TestWritesResumeAfterRestartWithADelayedRegion` took 5.3 s before the fix, and now 3.4 s. At its commit, the seed recovers in 3.3 s with the fix.

**Cost.** Reasoned: for a few seconds, new shards are placed without that region's measurements.
