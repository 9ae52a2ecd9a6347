# Removing a lost node left two regions

Status: fixed

**Found by** an independent check of the promises on real processes (a model).

**Symptom.** After `node remove` of a lost third region, no shard could be created.

**Cause.** The number of regions was checked only for an active node.

**Fix.** The last node of a region is neither removed, nor replaced by a node of the same name in another region, if fewer than three regions would be listed.
The error says where to start a node. `node accept-loss` still ends any wait for it.

**Test.** `TestLastNodeOfThirdRegionStaysListed`.

**Cost.** `status` reports the lost node until a third region exists again.
