# Five witnesses blocked a reboot in four regions

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With one of four regions down, both nodes of another rebooted, and their shards refused writes. No release had this bug.

**Cause.** Those two regions held three of the [five witnesses](lost_witnesses_block_repair.md).

**Fix.** In four regions, a node has no witness in its own. It has two in each other region, and its counterparts count twice. If only two other regions have a
second node, it has five equal witnesses, and otherwise three.

**Test.** `TestRebootInFourRegionsIsConfirmed`.

**Failed and rejected attempts.** Seven equal witnesses [failed without the second nodes](../replication/failed_second_nodes_block_restart_of_first_nodes.md), and left
[uneven regions](uneven_regions_still_block_reboot.md) unchanged.

**Cost.** A node with three witnesses still waits if two of them fail.
