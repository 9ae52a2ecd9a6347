# The id of a quarantined replica saved its rebuilt records

Status: fixed

- **Found by** an independent check of the fix for ["A move gave a damaged replica a second vote"](../checksums/move_gives_damaged_replica_second_vote.md) (a model), on real processes.
- **Symptom.** After a check had rebuilt a quarantined replica, `backup --archive` with its former id succeeded, and saved the majority's records.
- **Cause.** That fix let the replica id select any replica, so that an operator can choose the source of a recovery.
- **Fix.** That choice has its own id: a hash of the shard, the node and the last entry. It selects nothing once the replica has changed.
- **Test.** `TestIDOfAQuarantinedReplicaSelectsNothingAfterItsRepair` fails without the fix.
- **Cost.** None.
