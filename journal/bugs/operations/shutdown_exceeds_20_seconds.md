# A shutdown can take longer than 20 s

Status: fixed

**Found by** a review of the manual (a model): it said 20 s, and the service file 25 s.

**Symptom.** Only by reading, not on real processes: a node whose handoffs time out, and one of whose clients reads no replies, needs up to 22.5 s.

**Cause.** The four steps had independent timeouts of 15.5, 5, 1 and 1 s.

**Fix.** The wait for clients gets what the other steps leave of 19.5 s. The service file now says 20 s too.

**Test.** `TestShutdownStepsFitInto20Seconds` adds up the timeouts, and fails with the fixed 5 s.

**Cost.** After handoffs that time out, clients have 2 s instead of 5 s to read their last replies.
