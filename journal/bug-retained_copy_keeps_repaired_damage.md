# A retained copy keeps damage that a check has repaired

Status: partly fixed

- **Found by** seed 5149 of `TestRandomOperations`.
- **Symptom.** After the repair of a damaged voter, a recovery was refused because two copies differed.
- **Cause.** The difference was real. A temporary learner had copied the damage, and was removed before the check ended. A check rebuilds only members, so its retained copy kept the damaged value.
  A transfer discards a copy from before the last quarantine, but a recovery treated it like any other.
- **Fix.** A recovery does not compare such a copy if it compares two verified replicas that have applied a later quarantine version.
  With fewer, the copy may be the only evidence of new damage in the source, so a difference still needs the operator's choice.
- **Tests.** `TestRecoveryIgnoresADamagedCopyFromBeforeARepair` fails without the fix. `TestRecoveryComparesACopyFromBeforeARepairWithOneVerifiedReplica` fails if one verified replica suffices.
- **Still open.** The damage stays in the copy. If all members are lost, a recovery loads it, and serves the damaged value.
  `TestRecoveryLoadsNoDamageThatACheckHasRepaired` shows this as an expected failure. No node that answers then holds the quarantine version.
  Deleting all copies at a quarantine would delete intact ones too, while the members are in doubt. Comparing them as part of a check was not attempted, and would miss a node that is down.
  With one surviving replica, the copy still makes the recovery ask for `--archive`: the digests do not show whether the copy or the replica is damaged.
  `TestRecoveryFromOneReplicaIgnoresADamagedCopyFromBeforeARepair` shows this as an expected failure. Of the seeds 5000 to 5399 of `TestRandomOperations`, 5372 fails that way.
- **Cost** (reasoned). Two more fields in each answer to an inventory query. Equal damage on two verified replicas is not revealed by a copy from before a quarantine.
