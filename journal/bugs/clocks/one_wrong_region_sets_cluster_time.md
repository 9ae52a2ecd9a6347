# One region and half of another set a wrong cluster time

Status: fixed

- **Found by** an independent check of [an attempt for silent nodes](two_silent_nodes_block_cluster_time.md) (a model), on real processes.
- **Symptom.** In regions of 3, 2 and 2 nodes, the clocks of the first region and one of the second were 2 hours ahead. They started first in a cold start, and keys expired early.
- **Cause.** Half of a region's nodes counted as that region, and the large region supplied the majority of nodes.
- **Fix.** That attempt is undone.
- **Failed attempt.** Counting two such halves as one region fixed this case. In three regions of two nodes, four wrong clocks still set the time, although only one region's clock was wrong.
- **Tests.** `TestHalfOfARegionCompletesNoMajorityOfRegions` and `TestWrongMajorityOfNodesStartsFirst` each failed with one of the two rules.
- **Cost.** The wait that the attempt had removed.
