# A batched start ignored a relayed position

Status: fixed

**Found by** an independent check of the code, and shown in virtual time only. No release has this bug.

**Symptom.** A node with an old disk and over 1,024 held replicas could start some of them, although it had the proof of its rollback.
They could vote until the pass over the held replicas ended.

**Cause.** A [relayed position](partitioned_follower_hides_rollback.md) must end the node id in the callback in which the relaying peer verifies the disk.
The rollback detector took no step between two batches, so the later batches saw a verified peer and a valid id.

**Fix.** That step precedes the test for a running pass. Only verifications by witnesses and waivers wait for its end.

**Test.** `TestRelayedPositionAppliesBetweenBatchesOfHeldReplicas`.
