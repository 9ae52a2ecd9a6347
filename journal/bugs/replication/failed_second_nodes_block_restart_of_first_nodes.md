# Without each region's second node, no first node can restart

Status: partly fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With two nodes per region, all second nodes failed. First nodes that then restarted refused requests, which `50749f6` served. The workaround is to
start one failed node, or to run `node remove` or `node accept-loss` for all of them.

**Cause.** The second nodes were a majority of the [added witnesses](../rollback/lost_witnesses_block_repair.md).

**Fix.** In four regions, counterparts count twice. Three regions still wait. No quorum system there accepts both the two counterparts alone and the three other
witnesses alone, since those sets are disjoint. The second is needed after two failures, and the first only after three.

**Test.** `TestRebootInFourRegionsIsConfirmed`. `TestKnownBugRestartWaitsForSecondNodesOfThreeRegions` is expected to fail.
`TestRestartNeedsOnlyTheComplementOfEachKnownWait` requires the disjoint set to suffice.

**Cost.** In four regions, a node waits without one region and a further counterpart, as it did in the releases.

**Review** by an independent check (a model), from the code. The argument holds: the two remaining witnesses can neither confirm a boot nor replace the three others, which may be a partitioned majority.
The trigger is a failure in each of three regions, which is beyond the [tolerated failures](../../../docs/guarantees.md#what-a-cluster-tolerates).
