# A backup read the history that an accepted loss had discarded

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** A voter that `node accept-loss` had named returned while `sunkv backup` ran in its region. The backup exited with 0, and had discarded values instead of acknowledged ones:
in 30 of 60 shards if that voter's syncs took 100 ms, and in 2 of about 15 attempts with fast syncs.

**Cause.** A backup reads the nearest live voter once that has applied the leader's index. The discarded history had a higher index, and the node serves exports until its new id is durable.

**Fix.** The leader's reply to the barrier carries its term epoch. A state of an earlier epoch is refused, so the backup reads the leader.

**Test.** `TestBackupDoesNotReadADiscardedHistory`.

**Cost** (reasoned). Such a backup waits 1 s for the near voter first, as it does for one that lags.
