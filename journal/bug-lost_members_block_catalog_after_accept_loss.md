# Long-lost members blocked the catalog after an accepted loss

Status: fixed

**Found by.** An independent check of [the reconciliation](bug-accept_loss_hides_intact_shard.md) (a model), on real processes. No release
had this bug.

**Symptom.** Two nodes had been declared lost and repaired. After a power loss and `node accept-loss` of a third, creations and backups
failed until their loss was accepted too.

**Cause.** The reconciliation waited for lost members as for any silent one.

**Fix.** It skips a lost member that the leader's disk already listed as lost at its start. A record that this disk lacks is normally
younger than that, and a lost node receives no new shard. If the leader lagged, or restarted again after the declaration, a shard that only
such members know reads as empty until one returns. A member that was declared lost later is still awaited, and `status` names it.

**Test.** `TestReconciliationSkipsMembersThatWereLostEarlier`.

**Cost.** None in speed or format.
