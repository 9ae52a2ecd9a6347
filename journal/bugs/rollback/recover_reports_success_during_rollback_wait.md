# `sunkv recover` reported success during a rollback wait

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** Two of six nodes were lost, one of them was replaced, and a third rebooted. `sunkv recover --force` exited with 0, but
shards of the rebooted node stayed unavailable.

**Cause.** Two voters of each such shard answered, which counted as a quorum. One of them could not prove its data directory current
without the silent third voter. That wait is right, and only that voter or `sunkv node accept-loss` ends it.

**Fix.** The command asks the voters of a leaderless shard with a quorum for their waits. If the quorum needs a waiting voter, it names
the shard, the voter and the next step, and exits with 1.

**Test.** `TestRecoverIfLostReportsRollbackWaitOfQuorum`. The original schedule was not repeated on real processes.

**Cost.** One query per responding voter of such a shard.
