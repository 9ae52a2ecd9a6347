# Four regions of unequal size blocked a reboot

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** As in [the main entry](five_witnesses_block_reboot_in_four_regions.md), with two regions of one node.

**Cause.** The fifth witness was in the node's own region.

**Fix.** Such a node keeps its three counterparts.

**Test.** `TestRebootInFourRegionsIsConfirmed`.

**Cost.** As in the main entry.
