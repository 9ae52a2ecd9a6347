# With scaleReads, a read of an ioredis Cluster overtakes its write after a node stops

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With `scaleReads: "slave"`, about 1,100 reads of 18 clients missed the pipelined write before them, against 777 with 50749f6.

**Cause.** For a lost node, `tryConnection` sends writes to a master and reads to a replica. In the [map with one master](ioredis_cluster_reorders_writes_after_node_stops.md) these always differ, and in the ordinary map both are random.

**Fix.** No map gives both the same node, and the two nodes see no relation between the commands. `scaleReads` gains nothing here, since each slot has one node. The guide says to leave it at its default.

**Test.** `test/knownbugs/testdata/scale_reads_overtake_writes_after_node_stops.py`, which is expected to fail.

**Cost.** None.

**Outcome.** With [one table of libraries](../../client-contract.md), this client has a constant slot map. `TestClientsKeepOrderAndConditionsWhileNodesFail` replaces the script.
