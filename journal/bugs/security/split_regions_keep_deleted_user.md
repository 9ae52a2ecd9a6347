# A partition within the regions kept a deleted user working

Status: fixed

**Found by** an independent check of the access guards (a model), on real processes.

**Symptom.** A partition left one of the two nodes of each region on each side. `ACL DELUSER` succeeded on the side of the catalog's quorum. A minute later the user still read and wrote on the other.

**Cause.** Both sides counted all regions: one for its acknowledgment, and one for [its trust](partitioned_node_accepts_deleted_user.md).

**Fix.** A node's trust counts the regions in which half of the nodes respond. An acknowledgment now counts only those in which most nodes have confirmed the change.

**Failed attempt.** The tie first went the other way. An independent check of the fixes for operators (a model) showed that two stopped voters of the catalog, among six nodes in three regions, then made the other four refuse every named user.
That check then found that a restore failed beside two stopped nodes, because it waited too. It revokes nothing, so it now only commits its users.

**Cost.** A change of users is committed, but gets `UNKNOWN`, while most regions have lost half of their nodes. That ends when they return or count as lost.

**Large regions.** Both sides first took their counts from the health that gossip reports. In three regions of 12 nodes, in virtual time, that failed in three ways:

| Nodes of each region on the catalog's side | Cause | Seeds with a stale user after 40 s |
| --- | --- | --- |
| 5 or 6 in a row | The health is out of date in the first seconds, so that side acknowledged the change. | 10 of 10 |
| 9 in a row | The other three detect the silence of a node only after that of its neighbor. | 10 of 10 |
| 7 to 10 at random | Reports do not cross the gaps in a region's ring. | 3 of 10, with the rule below |

Counting no region with a suspect of the last 10 s fixed the second row but not the third, and was undone.

The writer now asks most nodes of each region for their version directly. A node that knows of two silent nodes in its own region no longer relies on the health.
It reads the catalog, and if that fails, it asks half of the nodes of each region. Any two such sets share a node. All three rows then pass on 10 seeds, and 15 of 24 nodes on 2.

**Cost of the polls** (reasoned). A change of users opens connections to half of all nodes. In a cluster with named users, each node of a region with two silent nodes reads the catalog every 5 s.
While the catalog is unavailable too, each of them contacts half of all nodes about every 10 s.

**Test.** `TestUsersStayValidWhileHalfOfEachRegionRuns`, `TestAcknowledgedChangeOfUsersEndsTheTrustBehindAnyPartition` and `TestUsersStayValidInSplitRingsWithoutTheCatalog`.
`TestChangeOfUsersAtTheStartOfAPartitionOfLargeRegions` fails without the polls.
