# A removal that ended beside a failed node left the cluster in need of an accepted loss

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes. It also shows at `44e360f7`.

**Symptom.** In four regions, one disk failed during `region remove`, and was replaced. `status` then advised `node accept-loss` without end, reservations waited, and a restarted node stayed unready.

**Cause.** A node changes its witnesses with the help of half of the old ones. The removed node and the failed one together were more than half.

**Fix.** A drained node stays while some node has a silent witness, and would have less than half without it. It reports that as `removal_blocked`. It leaves one check after the silent node has returned, been replaced or become lost.

**Rejected.** Waiting for any silent member would stop removals in large clusters, where five witnesses tolerate both absences.

**Regression.** An independent check of the fix (a model) cut one link of the drained node, which then waited forever for a running witness. A witness that a peer hears no longer counts as silent (`TestRemovalEndsBesideACutLinkOfTheRemovedNode`).

**Limit.** A failure in the last 2 s before the node leaves is not noticed in time, and counts as a second failure.

**Cost.** In three or four regions, a removal beside a failed node can last until that node's repair delay has passed.

**Test.** `TestRemovalBesideAFailedDiskNeedsNoAcceptedLoss`, on six seeds, with and without a new disk.

**Changed test.** `TestRemovalWaitsForQuorumOfRetainedCopy` ended its removal beside two failed regions, which is this bug. It now lets them become lost first, and still fails if the copy does not hold the node.
