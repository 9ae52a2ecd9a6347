# A recovery preferred a damaged voter to an intact learner

Status: fixed

**Found by** the developer of the [comparison before a promotion](move_gives_damaged_replica_second_vote.md) (a model), on real processes.

**Symptom.** A recovery loaded its successor from a damaged replica, and deleted an intact one of the same index.

**Cause.** Sources were ranked only by the end of their logs.

**Fix.** A recovery first compares its sources. [Catch-up and recovery](move_gives_damaged_replica_second_vote.md#catch-up-and-recovery) has the design and its cost, and that entry lists the cases that remain open.

**Test.** `TestRecoveryDoesNotChooseBetweenReplicasThatDiffer`.
