# A removed learner in a rollback wait survived a restriction

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A learner's machine lost power together with a voter's, whose disk was replaced. The shard was repaired and then restricted. The learner's records stayed in the excluded region, and blocked its node's removal.

**Cause.** The replica was held until the lost voter answered. It received no message, so it never learned of its removal, and only orphans and retained copies had a redundancy check.

**Fix.** Every 15 s, a node asks the leader of each held replica. The replica becomes a retained copy if a quorum has its entries, and a later configuration has no member on that node.

**After an accepted loss.** The first fix did nothing once either node knew of any accepted loss, even one in another shard, because indexes of two histories are not comparable. The check now compares the term epochs.
A leader of the replica's own epoch has its history. For a leader of a later epoch, the replica becomes an archive, as an orphan does, so a write that only it has is kept.

**Limit.** It stays held if the shard has marked it as quarantined or uncompared, because it may then be the only copy of a write. `restrict --wait` keeps waiting for it.

**Cost** (reasoned). Up to 16 checks at a time while a node has held replicas.

**Test.** `TestRestrictionDeletesHeldLearner` failed before the fix. `TestHeldLearnerStaysWhileItsShardHasNoQuorum` covers the other side.
`TestRestrictionDeletesHeldLearnerAfterAnAcceptedLoss` and `TestHeldLearnerOfAnEarlierTermEpochLeavesAnArchive` failed with the first fix.
