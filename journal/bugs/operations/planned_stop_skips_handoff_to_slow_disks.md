# A stopping leader made no handoff to followers with slow disks

Status: fixed

- **Found by** an independent check of slow nodes (a model), on real processes.
- **Symptom.** Each sync of both followers took 0.15 s. The leader's planned stop took 16 s and ended without a handoff, so reads failed for 4 s.
- **Cause.** [An earlier fix](../replication/slow_disk_leader_keeps_role.md) refused every handoff to a voter with a much slower disk.
- **Fix.** A leader whose node is stopping or being removed accepts such a voter, unless a faster one could take over.
- **Test.** `TestStoppingLeaderHandsOffToTheFastestDisk` fails without the fix. The original script now stops in 3 s, without an error.
- **Limit.** As before that fix, a handoff does not succeed if each sync of both followers takes 0.2 s or more.
- **Cost.** None.
