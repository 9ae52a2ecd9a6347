# Replaced witnesses blocked a returning node

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** While a node was stopped, two others got new disks as the manual says. The returning node then waited for their former directories.

**Cause.** A boot is verified by the witnesses that its disk lists, and two of the three no longer existed.

**Fix.** With [five witnesses](lost_witnesses_block_repair.md), two replacements leave a quorum. If more were replaced, the node takes a new id once the
cluster shard, and each shard of which it has a replica, has a leader whose quorum has that replica's entries without it. A node that some shard needs keeps its
id and waits.

**Test.** `TestNodeReturnsAfterMostWitnessesWereReplaced`, and `TestUnverifiableNodeKeepsIDThatAShardNeeds` for the other direction.

**Failed and rejected attempts.** Ignoring replaced witnesses was rejected by reasoning: their disks may be intact, and would later confirm a rollback.

**Cost.** Such a node is ready about 5 s later (reasoned), and its replicas are rebuilt from its orphans.
