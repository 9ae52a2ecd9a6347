# A partition within the regions kept a deleted user working

Status: partly fixed

**Found by** an independent check of the access guards (a model), on real processes.

**Symptom.** A partition left one of the two nodes of each region on each side. `ACL DELUSER` succeeded on the side of the catalog's quorum. A minute later the user still read and wrote on the other.

**Cause.** Both sides counted all regions: one for its acknowledgment, and one for [its trust](partitioned_node_accepts_deleted_user.md).

**Fix.** A node's trust counts only regions in which most nodes respond. An acknowledgment counts only regions in which half of the nodes respond, and needs the change at half of the writer's neighbors in its own region.

**Cost.** Without the catalog's quorum, named users now also stop if half of the regions have lost half of their nodes. A node that has lost most of its local neighbors answers a change of users with `UNKNOWN`, until they return or count as lost.

**Rest.** The health of the nodes is out of date for the first seconds of a partition. In three regions of 12 nodes, a side with the catalog's voters and five consecutive nodes of each region acknowledged a change at once,
and the larger side kept its users. Sides of two to four nodes did not, and after 10 s none did. A proof needs a confirmation from half of the nodes of half of the regions, which gossip does not collect. That is unbuilt.

**Test.** `TestAcknowledgedChangeOfUsersEndsTheTrustBehindAnyPartition`. `TestChangeOfUsersAtTheStartOfAPartitionOfLargeRegions` shows the rest.
