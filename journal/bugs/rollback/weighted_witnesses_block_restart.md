# In four regions, a restart waits without one region and one counterpart

Status: open

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With one of four regions and one more node down, that node's counterparts refuse requests after a restart. The workaround is to start one of the
silent nodes, or to run `node accept-loss`.

**Cause.** Counterparts count twice, so the three responding witnesses have four of nine votes. The releases waited there too.

**Fix.** None exists that does not move the wait. The responding nodes are exactly those that are silent when a region fails with the second nodes of two others,
and the node serves then, as it did in the releases. If both disjoint sets sufficed, one could store a contact or a fence, and the other confirm a disk without it.

**Test.** `TestKnownBugRestartWaitsForRegionAndCounterpartInFourRegions` is expected to fail.

**Failed and rejected attempts.** Seven equal witnesses survived this case, but [not the failure of all second
nodes](../replication/failed_second_nodes_block_restart_of_first_nodes.md), which the releases survive.
Seven witnesses with three votes for each counterpart and two for the others survived both, but failed `TestRestartNeedsOnlyTheComplementOfEachKnownWait`.

**Cost.** None.

**Review** by an independent check (a model), from the code. The argument holds, but shows only that one of two failure sets must wait. This one has three nodes in two regions, and its complement has four in three,
so the weights favor the rarer failure. Reversing that would move the wait to a case that the releases serve.
