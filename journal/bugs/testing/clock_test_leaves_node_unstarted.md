# The test of minority clocks could leave a node unstarted

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestNoMinorityOfRegionsMovesClusterTime` failed on 4 of 38 other streams.

**Cause.** Its random steps may never draw a node, and the last check requires cluster time on all.

**Fix.** It starts the remaining nodes before that check.

**Test.** It passes on 13 streams.
