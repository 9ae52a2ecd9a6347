# A large region got no slot owners back after a canceled removal

Status: fixed

**Found by** an independent check of membership changes (a model), by calculation, and reproduced on the cluster state.

**Symptom.** The removal of a region of 160 nodes was canceled after some of them had left. The region then had no slot owners, permanently. With up to 60 nodes, none of 320 runs showed that.

**Cause.** A region without owners gets them back only if no node would own over twice its share, and otherwise waits for more nodes to return. The slots of the nodes that had left went to a few substitutes, which exceeded that cap, and no node was left to return.

**Fix.** The cap applies only while a node that claims slots is still absent.

**Test.** `TestCanceledRemovalOfALargeRegionRestoresItsOwners` failed before the fix.

**Cost.** In that test, one node starts with 650 slots where the mean is 170. Only balancing evens that out, which the test does not cover.
