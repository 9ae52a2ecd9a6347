# The test of the copy quota assumed an order of equal requests

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestIncomingVotersTakeTurnsWithinTheQuota` timed out on 6 of 38 other streams.

**Cause.** It waited for the four copies by shard id. Nothing promises that order, and the quota was full with another one.

**Fix.** It takes whichever copy is ready. All four must still finish, the first one alone, and the quota is checked after every event.

**Test.** It passes on 41 streams.
