# Five witnesses blocked a reboot in four regions

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With one of four regions down, both nodes of another rebooted, and their shards refused writes. No release had this bug.

**Cause.** Those two regions held three of the [five witnesses](bug-lost_witnesses_block_repair.md).

**Fix.** In four regions, a node has two witnesses in each other region and one in its own. A majority of those seven survives a region and any further node.
Smaller clusters choose the own region last.

**Test.** `TestRebootInFourRegionsIsVerifiedWithoutOneRegionAndAnyNode`.

**Cost.** Two more witnesses, and up to four more heartbeat peers, in four regions (reasoned).
