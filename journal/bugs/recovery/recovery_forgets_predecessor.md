# A repeated recovery denied that a copy exists

Status: fixed

**Found by.** An independent check of recovery (a model), on real processes.

**Symptom.** A loading successor lost its quorum. The repeated `shard recover` said that no complete copy exists, and advised a drop, which
deleted the intact predecessor.

**Cause.** `planRecovery` looked at the predecessor only if the successor had a quorum.

**Fix.** The successor is [replaced](resumed_recovery_refuses_newer_copy.md), with or without a quorum. If really no copy answers, the
error first advises starting the silent nodes.

**Test.** `TestRepeatedRecoveryReplacesSuccessorsWithoutQuorum`.

**Cost.** As in the linked entry.

**A second cause.** The schedule then ended in a rollback wait. Of the surviving node's five witnesses, two were down and one had lost its disk, so it could not open
contact with the replacement, the only other live node in the allowed regions.

**Its fix.** A successor now substitutes for the witness that it replaced, but only to open contact with that successor. The replaced disk may be intact, and could confirm a rollback
together with the two others. So a cold boot that was confirmed without a spare witness stores which ones it needed, and skips no silent successor of those. Any other majority
includes a witness that stored the opening. A member's entry records its predecessor.

**Rejected by reasoning.** Letting `shard recover` waive the three witnesses, or the successor substitute for every contact, would let them confirm a restored disk for all its shards.

**Its tests.** `TestRecoveryUsesSuccessorOfThirdFailedWitness`, and `TestReplacedWitnessClearsNoSuccessor` with the mutant `substituted_witness`.

**Its cost.** Nine bytes per successor in the cluster state. After such a boot, a replica waits for a successor that failed before it ever checked the node.
