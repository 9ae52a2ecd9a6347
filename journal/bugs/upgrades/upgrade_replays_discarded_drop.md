# The upgrade replayed a drop that an accepted loss had discarded

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** Under `50749f6`, a shard [served again](../rollback/dropped_shard_serves_after_accepted_loss.md) after the loss of its drop, and acknowledged writes. The
upgrade deleted it. No release had this bug.

**Cause.** The first reconciliation of the cluster shard wrote back the drop's notice, which other nodes still stored.

**Fix.** A drop from before data format 4 is written back without effect if its shard has an unfenced replica in a later term epoch. If none answers while two
regions have silent nodes, the notice fences and does not delete.

**Test.** `TestRestoredDropOfFormat3DeletesNoContinuedShard`.

**Cost.** One query to all nodes for each such notice.
