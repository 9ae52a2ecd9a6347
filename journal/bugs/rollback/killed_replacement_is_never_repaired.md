# A replacement node that was killed early never got its voters back

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** A node was restarted on an empty disk, and killed within a second. After its next start, its shards kept two voters for good, and its restart gate stayed closed.

**Cause.** It had stored its witnesses, but none of their memory ids, so they could never confirm the next boot. A replica then waits for all members of its shard, which included the node's own lost id. Only an id without any witnesses was given up in that case.

**Fix.** A node without voters also takes a new id if it has any unconfirmed boot and waits for a lost former id of its own. As before, the leader of each of its shards must first confirm a quorum without it.

**Test.** `TestKillBeforeWitnessesHaveAnsweredBlocksNoRepair` drops the witnesses' replies, and failed on every stream. The simulator now allows a node with a former id and without voters to give up an intact disk after damage or a quick repair.

**Rejected.** With voters, two such nodes could each count for the quorum without the other, which [a later fix](replaced_node_with_new_shards_keeps_id.md) excludes. Accepting any lost node, instead of the node's own former id, also gave up ids in two tests of cluster recovery that have no need for it.

**Cost.** The node's learners become orphans, and their shards add them again.
