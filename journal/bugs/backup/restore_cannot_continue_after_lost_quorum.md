# A half-restored shard without a quorum could not be restored

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** Two voters of a half-restored shard lost their disks. `sunkv recover` and `restore` both failed. After the advised `drop --force`, the name read as empty, and a write took it.

**Cause.** A recovery needed a complete copy, and no command turned a loading shard back into a reservation.

**Fix.** If a responding replica is still loading and none has finished, a recovery fences the shard, and replaces its record by a reservation in one write.
A silent replica that had finished keeps its data, as a superseded shard.

**Test.** `TestRecoveryReservesNameOfUnfinishedRestore` and `TestRecoveryDeletesNoRestoreThatSilentVotersFinished` failed before the fix.

**Cost.** Reasoned: an interruption between the reservation and the last notice leaves the partial replica for `shard delete-archive`. With no replica left, nothing shows that
the restore was unfinished, so the name needs `drop --force` like that of any lost shard.
