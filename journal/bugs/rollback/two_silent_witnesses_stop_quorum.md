# Two silent witnesses stopped shards with a quorum

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** In three regions of two nodes, one node had failed and one was stopped. A third process restarted, and its shards refused writes although two
voters ran.

**Cause.** Both absent nodes were among its three witnesses.

**Fix.** [Five witnesses](lost_witnesses_block_repair.md).

**Test.** `TestRebootIsVerifiedWithoutTwoWitnessesOrOneRegion`.

**Cost.** As in the linked entry.
