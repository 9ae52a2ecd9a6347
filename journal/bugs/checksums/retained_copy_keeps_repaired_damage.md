# A retained copy keeps damage that a check has repaired

Status: fixed

**Final fix.** A recovery now compares its source with that source's own [record sum](../../record-sums.md), so no node needs to know of the repair.
`TestRecoveryUsesADamagedLastCopyOnlyOnRequest` and `TestRecoveryIgnoresADamagedOlderCopy` cover that.
The rest of this entry describes the state before that.

- **Found by** seed 5149 of `TestRandomOperations`.
- **Symptom.** After the repair of a damaged voter, a recovery was refused because two copies differed.
- **Cause.** The difference was real. A temporary learner had copied the damage, and was removed before the check ended. A check rebuilds only members, so its retained copy kept the damaged value.
  A transfer discards a copy from before the last quarantine, but a recovery treated it like any other.
- **Fix.** A recovery does not compare such a copy if it compares two verified replicas that have applied a later quarantine version.
  With fewer, the copy may be the only evidence of new damage in the source, so a difference still needs the operator's choice.
- **Tests.** `TestRecoveryIgnoresADamagedCopyFromBeforeARepair` fails without the fix. `TestRecoveryComparesACopyFromBeforeARepairWithOneVerifiedReplica` fails if one verified replica suffices.
- **Second fix.** The damage stayed in the copy, so a recovery without members served it, and one with a single replica was refused. After a quarantine has ended, each leader now sends its version
  to every node until that has no earlier records. The node deletes an earlier copy, with a sync, once a leader with a lease confirms that a quorum without a quarantined member has its data.
  A comparison instead would miss damage in a record that was written since.
- **Its tests.** `TestRecoveryLoadsNoDamageThatACheckHasRepaired`, `TestRecoveryFromOneReplicaIgnoresADamagedCopyFromBeforeARepair` and `TestReturningNodeDeletesItsCopyFromBeforeARepair` fail without it.
  `TestSupersededCopyStaysWithoutAQuorum` covers a possibly last copy.
- **Review, resolved.** A second reader (a model) found that the first version deleted a returning node's intact copy while the live voters shared new damage. The leader now announces only while all voters are up and caught up,
  and none was replaced without a comparison. `TestIntactCopyStaysWhileTheLiveVotersShareDamage` fails without either condition.
- **Left to the final fix.** A node keeps the copy if it is never up together with all voters after the repair, or for less than a minute after an outage, or if the shard has an uncompared former voter.
  If all members were then lost, a recovery served the damaged value. `TestRecoveryLoadsNoDamageFromANodeThatMissedTheRepair` showed that as an expected failure, and passes now.
  With one surviving replica, such a copy makes the recovery ask for `--archive`: the digests do not show which of the two is damaged.
- **Cost** (reasoned). Two more fields in each answer to an inventory query. A repair also deletes the shard's intact retained copies, which no transfer would have used, but a recovery could.
  Each new leader of a shard that has had a quarantine sends one message to every node.
