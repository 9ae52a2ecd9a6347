# Two failed witnesses blocked repair

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** In four regions of two nodes, two counterparts failed together and were declared lost. Every shard kept its quorum, but 12 were still degraded
after 140 s, and `status` advised `node accept-loss`.

**Cause.** With three or four regions, a node had three witnesses. Opening a contact and changing the witnesses both need half of them.

**Fix.** A node has five witnesses, [or six in four regions](five_witnesses_block_reboot_in_four_regions.md),
wherever that takes at most two nodes of any region: its counterparts, the next node of its region, and the nodes after its
counterparts. They all exchange heartbeats with it. The quorums are unchanged, and so is the [safety argument](../../rollback-without-timeouts.md), which holds for
any set. An upgraded node reaches the new set by the ordinary change: it needs quorums of both sets until half of the old one has stored the change.

**Test.** `TestContactOpensAfterTwoCounterpartsAreLost`, `TestRebootIsVerifiedWithoutTwoWitnessesOrOneRegion`, and for the upgrade
`TestThreeStoredWitnessesAreDroppedOnlyAfterTheyStoreTheChange`.

**Failed and rejected attempts.** Excluding lost witnesses was rejected by reasoning: they may only be partitioned, and would later confirm a restored disk that
lacks the contacts opened without them.

**Cost.** Up to four more heartbeat peers per node in three or four regions (reasoned). Three failed witnesses still block a node's restart and new contacts. In
three regions that now includes the loss of one region together with the node after a counterpart, which three witnesses survived. No quorum system survives
both that and any two failures, since the remaining nodes would be disjoint.

**Sweeps.** None lost a write or gave a wrong answer. A focused sweep used a patched plan, in which every run has two or three nodes in three to five regions, and rolls back disks.

| Commit | First seed | Seeds | Result |
| --- | --- | --- | --- |
| `ca0ab55`, focused | 2510000001 | 1,500 | All passed, with 2,448 rollbacks. |
| `ca0ab55` | 2520000001 | 20,000 | 5 missed the 5 s bound, all under a persistent delay. |
| `509fa7f`, focused | 2530000001 | 3,000 | All passed. |
| `2c35c89` | 2540000001 | 20,000 | 4 missed it, because a [reconciliation](accept_loss_hides_intact_shard.md) waited for a member that had just failed. |
| `506a5b4`, focused | 2550000001 | 1,000 | All passed. |

All but the second ran on the commit before its last rebase, so their seeds may not repeat.

**Upgrade.** Real clusters of three and of four regions with two nodes each were upgraded from `0cdcc34` and from `50749f6`. They then served through two failures and a restart, and detected a disk from before the upgrade.

**Last sweep.** All 20,000 seeds from 2560000001 passed at `4f79337`.
