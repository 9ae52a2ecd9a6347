# Canceling one node's removal blocked the removal of its region's other nodes

Status: fixed

**Found by** an independent check of the operator's procedures (a model).

**Symptom.** After `node remove --cancel` of one of three draining nodes, the other two drained forever.

**Cause.** That of [the stopped repair](../placement/returning_node_stops_region_repair.md).

**Fix.** The same. The other nodes drain into other regions, and the remaining node then gets all slots.

**Test.** `TestPartlyCanceledRemovalOfARegionEnds`.

**Rejected.** Ignoring draining nodes in the cap on a returning node's slots. It needs the check of disk space that a removal has.

**Cost.** The data leaves the region and returns, and the region serves no local read meanwhile.
