# A lost notice stopped replicas, and its sequence was used again

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes. It suspected the reuse from the code, and a test in
virtual time confirmed it.

**Symptom.** After `node accept-loss` discarded a fence notice, restarted nodes waited forever to read it, so unrelated shards and the
catalog refused requests. A later notice could also take the lost one's sequence, and then some nodes never applied one of the two.

**Cause.** Nodes keep the notices that they have read, but nothing wrote them back to `}cluster`.

**Fix.** In a new term epoch, `}cluster` refuses new notices until its leader has written back those of the most advanced node among a
majority of regions. It then skips 2²⁰ sequences, for the notices that only silent nodes have. The state machine refuses a notice before the
last one, so none lands in that gap.

**Test.** `TestLostFenceNoticeStopsNoReplica` and `TestLostNoticesAreRestoredAndTheirSequencesNotReused`.

**Cost.** Drops and recoveries wait for that [reconciliation](../rollback/accept_loss_hides_intact_shard.md).
