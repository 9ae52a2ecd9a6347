# A restart before joining blocked repair
Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** A node on a new disk restarted before it had joined. It then joined, took no replica, and advised `node accept-loss` for its own former directory.

**Cause.** A boot is confirmed by the witnesses that its disk lists, and this disk listed none. So the id doubted for ever each peer that had not checked it.

**Fix.** A disk that lists no witnesses, and whose id is neither in its cluster state nor in an init record that it has accepted, takes a new id at the next start.

**Rejected.** Treating that boot as a first one under the same id loses writes: the disk may be a snapshot from before the join, and would elect a lagging voter unchecked.

**Limit.** A node that crashes after it has stored its admission or an init record, and before it stores its witnesses a tick later, keeps its id, since it may have replicas.
It waits for members that were already silent then, until `node accept-loss`.

**Test.** `TestRestartBeforeJoinBlocksNoRepair`.

**Cost** (reasoned). A node that restarts between its admission and learning of it leaves a replaced id in the list of members.
