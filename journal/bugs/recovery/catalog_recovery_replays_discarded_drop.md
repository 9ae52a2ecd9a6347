# A catalog recovery replayed a drop that an accepted loss had discarded

Status: fixed

**Found by** a review of the fixes (a model), and reproduced in virtual time.

**Symptom.** Under `50749f6`, a shard [continued after the loss of its drop](../upgrades/upgrade_replays_discarded_drop.md). After the upgrade, a catalog recovery erased its record,
and its replicas were deleted.

**Cause.** The recovery copied one node's notices unchecked, also over those that the reconciliation had voided.

**Fix.** A drop from before data format 4 keeps the form that it has in the copy of the cluster shard. Any other gets the same check as in a reconciliation.

**Test.** `TestCatalogRecoveryReplaysNoDiscardedDropOfFormat3`, with and without a copy. Both failed before the fix.

**Cost.** One query to the responding nodes for each such drop that the copy lacks. While two regions have silent nodes, that drop then only fences: a node that has missed it
keeps the data, and `status` reports `replicas_fenced`. A real drop is voided if its shard had been through an accepted loss, and the copy and a responding replica have both missed it.
