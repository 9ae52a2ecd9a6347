# One region and half of another set a wrong cluster time

Status: partly fixed

- **Found by** an independent check of [the fix for silent nodes](bug-two_silent_nodes_block_cluster_time.md) (a model), on real processes.
- **Symptom.** In regions of 3, 2 and 2 nodes, the clocks of the first region and one of the second were 2 hours ahead. They started first in a cold start, and keys expired early.
- **Cause.** Half of a region's nodes counted as that region, and the large region supplied the majority of nodes.
- **Fix.** Two such halves count as one region. With regions of equal size, a wrong time then needs at least as many wrong clocks as before that fix.
- **Test.** `TestHalfOfARegionCompletesNoMajorityOfRegions` fails without the fix.
- **Still open.** In three regions of two nodes, four equally wrong clocks set the time if they start first, although only one region has two of them.
  Those nodes observe exactly what four right ones do while two are down. So no rule both serves that cold start and refuses this one. `TestWrongMajorityOfNodesStartsFirst` is expected to fail.
- **Cost.** In four regions of two nodes, a cold start needs six nodes for cluster time, instead of five.
