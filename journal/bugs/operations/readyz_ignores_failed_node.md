# `/readyz` ignored the shards of a failed node

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** One of 12 nodes was down. A tool restarted another, got 200 from its `/readyz`, and stopped a third. 15 of 60 shards lost their quorum.

**Cause.** The probe had been narrowed to the restarted node's slots, but tools take its 200 as permission to stop any node.

**Fix.** It covers all shards again.

**Test.** `TestRestartGateWaitsForShardsOfAnUnrelatedFailedNode`.

**Cost.** While it is polled, it asks every live node, and it waits for the repair of any failed one. Reservations and `/readyz/stop` do neither.
