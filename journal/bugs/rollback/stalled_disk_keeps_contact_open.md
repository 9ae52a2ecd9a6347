# A stalled disk kept its contacts open

Status: fixed

**Found by** an independent check of the promises (a model), on real processes.

**Symptom.** One voter's disk stalled, and 12 s later another voter lost power and booted. The shard refused requests until `node accept-loss`.

**Cause.** Only missed heartbeats closed a contact. A node with a stalled disk answers heartbeats, but no check.

**Fix.** Contact also closes once a peer's beacons have repeated one write sequence for 3 s. It reopens, by the ordinary steps, when that sequence advances.
A power loss within those 3 s [still waits](intact_voters_wait_for_silent_node.md).

**Rejected by reasoning.** A stalled node could answer without storing the boot. After its own crash, it would then accept an earlier boot that still runs.

**Tests.** `TestRebootSkipsVoterWithStalledDisk` accepted no write before. `TestRollbackToDiskFromStallOfLeader` restores a disk with such a closed contact.
On real processes, the gap is now 1.6 s in three of three runs.

**Cost.** After a stall of over 3 s, a node resumes shard messages up to two round trips later (reasoned).
