# Bursts of costly writes made a remote pop fail

Status: fixed

**Found by** a review of [a similar fix](local_pops_starve_remote_writes.md) (a model), and reproduced in virtual time.

**Symptom.** Beside consecutive bursts of six costly scripts at the leader, a pop from another region got `UNAVAILABLE` after nine attempts. It was not applied.

**Cause.** After the work of other writes has made a pop miss its limit, pops get the whole work window for 10 s. The shard forgot that time whenever it had no request, as between two bursts.

**Fix.** The time is part of the leader's state.

**Cost.** The higher limit for the results of pops now lasts its whole 10 s.

**Test.** `TestBurstsOfCostlyWritesDoNotStarvePops` fails without the fix.
