# A node without a replica was never a relay

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** With voters in tokyo (the leader), singapore and oregon, and mumbai/tokyo, mumbai/singapore and tokyo/oregon cut, every write at mumbai got
`TRYAGAIN`.

**Cause.** Only a member that heard the leader could relay.

**Fix.** After a failed round, a member that only other regions hear is probed through the slot's owners there. The first to return the leader's reply becomes
the relay. That needs no cached route. The write now succeeds 3.3 s after the cuts.

**Test.** `TestNodeWithoutReplicaRelaysAroundCutLinks` failed before the fix.

**Cost.** Reasoned: up to one more probe per region and cut member in each failed round. A relay still has one hop, so some node must reach both ends.
