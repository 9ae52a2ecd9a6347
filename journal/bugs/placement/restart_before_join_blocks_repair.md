# A restart before joining blocked repair
Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** A node on a new disk restarted before it had joined. It then joined, took no replica, and advised `node accept-loss` for its own former directory.

**Cause.** A boot is confirmed by the witnesses that its disk lists, and this disk listed none. So the id doubted for ever each peer that had not checked it.

**Fix.** A member's entry records the boot that asked for its first admission. That boot and all earlier ones count as confirmed, because the id had acknowledged nothing when they began.

**Rejected.** Treating every boot without witnesses as a first one loses writes: the disk may be a snapshot from before the join, and would elect a lagging voter unchecked.

**Failed attempt.** Such a disk first took a new id. But a node that crashes between its admission and learning of it may already be a voter of new shards.
Its crash then cost them a voter, and simulator seed 771011010 missed the 5 s bound.

**A kill just after the admission.** A node that crashes between its admission and storing its witnesses is in the state of such a snapshot. It takes a new id once it waits for a node that is lost or replaced,
and each of its shards [has a quorum without it](../rollback/replaced_witnesses_block_returning_node.md). That delays its repair by about 5 s.

**Tests.** `TestRestartBeforeJoinBlocksNoRepair`, `TestKillBeforeWitnessesAreStoredBlocksNoRepair`, and `TestSnapshotFromBeforeJoinIsNotConfirmed` for the other direction.

**Cost.** Nine bytes per member in the cluster state.
