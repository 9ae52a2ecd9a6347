# Two silent witnesses stop quorum

Status: open

**Found by** an independent check of the promises on real processes (a model).

**Trigger.** Three regions of two nodes. mumbai-2 fails. tokyo-1 is stopped after its `/readyz/stop` answered 200; all shards still have two voters. The process
of tokyo-2 crashes and restarts at once (warm boot). Its shards refuse writes for the whole 40 s of the test, and `status` advises `accept-loss`. A pause of 3 s
instead of the restart does no harm (3 of 3).

**Cause.** `clusterstate/layout.go` `ListWitnesses` names three fixed nodes, and `rollback/continuity.go` `countBootQuorum` needs two. The guarantees count
regions ("fewer than half of the other regions").

**Proposed fix, not checked.** Let a warm boot count a replica's own voters that answer, or state the exception in terms of witnesses.

**Test.** `test/knownbugs/testdata/two_silent_witnesses_stop_quorum.py`, which is expected to fail. No fix has been attempted.
