# Two failed witnesses blocked repair

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** In four regions of two nodes, two counterparts failed together and were declared lost. Every shard kept its quorum, but 12 were still degraded
after 140 s, and `status` advised `node accept-loss`.

**Cause.** With three or four regions, a node had three witnesses. Opening a contact and changing the witnesses both need half of them.

**Fix.** A node has five witnesses, [or six in four regions](bug-five_witnesses_block_reboot_in_four_regions.md),
wherever that takes at most two nodes of any region: its counterparts, the next node of its region, and the nodes after its
counterparts. They all exchange heartbeats with it. The quorums are unchanged, and so is the [safety argument](rollback-without-timeouts.md), which holds for
any set. An upgraded node reaches the new set by the ordinary change: it needs quorums of both sets until half of the old one has stored the change.

**Test.** `TestContactOpensAfterTwoCounterpartsAreLost`, `TestRebootIsVerifiedWithoutTwoWitnessesOrOneRegion`, and for the upgrade
`TestThreeStoredWitnessesAreDroppedOnlyAfterTheyStoreTheChange`.

**Failed and rejected attempts.** Excluding lost witnesses was rejected by reasoning: they may only be partitioned, and would later confirm a restored disk that
lacks the contacts opened without them.

**Cost.** Up to four more heartbeat peers per node in three or four regions (reasoned). Three failed witnesses still block a node's restart and new contacts. In
three regions that now includes the loss of one region together with the node after a counterpart, which three witnesses survived. No quorum system survives
both that and any two failures, since the remaining nodes would be disjoint.
