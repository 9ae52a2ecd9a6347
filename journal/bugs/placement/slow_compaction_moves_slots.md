# Slots moved away from a node with slow compactions, and later back

Status: fixed

**Found by** an independent check of membership (a model), from the code. It was [reproduced](../../unreproduced-leads.md) on real processes, with a filler file that kept freed space in use for 90 s.

**Symptom.** After a second node had taken half of a region's data, a further 24 MB moved to it, and 23 MB moved back.

**Cause.** A node's capacity is its data and its free space. Data that it has deleted is neither until a compaction, so its share fell.

**Fix.** Capacity that falls together with the data still counts, until the capacity rises again or 10 minutes have passed. A node whose data exceeds its measured capacity counts none of it.

**Test.** `TestSlowCompactionMovesNoFurtherSlots` delays all compactions in virtual time. Without the fix, the nodes end 19% to 25% from their mean on eleven seeds, and with it within 15% on all. `TestOnlyDeletedDataCountsAsPendingReclaim` checks the estimate.
The run on real processes with the filler file then moved nothing in 200 s, once, on disks of 1 GiB.

**Cost** (reasoned). Compressed data frees less than its size, so a node overstates its capacity for 10 minutes after a deletion. Copies still stop at the disk reserve.
