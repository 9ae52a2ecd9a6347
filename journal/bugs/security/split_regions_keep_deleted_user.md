# A partition within the regions kept a deleted user working

Status: partly fixed

**Found by** an independent check of the access guards (a model), on real processes.

**Symptom.** A partition left one of the two nodes of each region on each side. `ACL DELUSER` succeeded on the side of the catalog's quorum. A minute later the user still read and wrote on the other.

**Cause.** Both sides counted all regions: one for its acknowledgment, and one for [its trust](partitioned_node_accepts_deleted_user.md).

**Fix.** A node's trust counts the regions in which half of the nodes respond. An acknowledgment now counts only those in which most nodes respond, and needs the change at half of the writer's neighbors in its own region.

**Failed attempt.** The tie first went the other way. An independent check of the fixes for operators (a model) showed that two stopped voters of the catalog, among six nodes in three regions, then made the other four refuse every named user.
That check then found that a restore failed beside two stopped nodes, because it waited too. It revokes nothing, so it now only commits its users.

**Cost.** A change of users is committed, but gets `UNKNOWN`, while most regions have lost half of their nodes, or its node most of its local neighbors. That ends when they return or count as lost.

**Rest.** The health of the nodes is out of date for the first seconds of a partition. In three regions of 12 nodes, a side with the catalog's voters and five consecutive nodes of each region acknowledged a change at once,
and the larger side kept its users. Sides of two to four nodes did not, and after 10 s none did. A proof needs a confirmation from half of the nodes of half of the regions, which gossip does not collect. That is unbuilt.

**Test.** `TestUsersStayValidWhileHalfOfEachRegionRuns` and `TestAcknowledgedChangeOfUsersEndsTheTrustBehindAnyPartition`. `TestChangeOfUsersAtTheStartOfAPartitionOfLargeRegions` shows the rest.
