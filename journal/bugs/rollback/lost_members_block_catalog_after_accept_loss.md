# Long-lost members blocked the catalog after an accepted loss

Status: fixed

**Found by.** An independent check of [the reconciliation](accept_loss_hides_intact_shard.md) (a model), on real processes. No release
had this bug.

**Symptom.** Two nodes had been declared lost and repaired. After a power loss and `node accept-loss` of a third, creations and backups
failed until their loss was accepted too.

**Cause.** The reconciliation waited for lost members as for any silent one.

**Fix.** It skips a lost member that the leader's disk already listed as lost at its start, and that was lost while the given-up voter was still heard. Every discarded record is
younger than that, and a lost node receives no new shard. A member that was declared lost later is still awaited, and `status` names it.

**Test.** `TestReconciliationSkipsMembersThatWereLostEarlier`.

**Cost.** None in speed or format.
