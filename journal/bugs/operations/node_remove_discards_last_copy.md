# A removed node exited with the last copy of a write

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** A shard had lost two voters, and the third lagged. `node remove` succeeded for the node whose retained copy had the last
acknowledged write, and the manual says to erase its directory.

**Cause.** The drain counted only replicas, and the exit only orphans.

**Fix.** A leaving node asks the leader of each retained copy whether a quorum has its data, and deletes the copy only then. It stays a
draining member while a copy or an archive remains, and a node that was removed while it was down does not exit. `status`
(`removal_blocked`) and `node remove` name the cause.

**Test.** `TestRemovalWaitsForQuorumOfRetainedCopy`.

**Cost.** One message per copy, and about a second more per removal (reasoned). A shard without a leader delays the removal of every node
with a copy of it.
