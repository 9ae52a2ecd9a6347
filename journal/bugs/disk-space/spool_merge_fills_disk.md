# The merge of a spool filled the disk

Status: fixed

**Found by** an independent check of disk limits (a model).

**Symptom.** A voter with a disk of 1 GiB returned after a shard had grown by 600 MiB. It exited with `ENOSPC`, and again at each restart.

**Cause.** A catch-up was admitted if its spool fit. The merge wrote every record a second time, checked no space, and deleted the spool only at its end.
Below the reserve, where catch-ups still write, the free space was measured only every 2 s.

**Fix.**
- Each batch of a merge deletes the part of the spool that its cursor has passed. After an ingested batch, a later batch does.
- Near the reserve, the merge [frees that space itself](../storage/paused_merge_never_resumes.md). Below half the reserve a merge writes one batch per 50 ms, and below an eighth it waits. An archive is filled the same way.
  An installing spool is never discarded, since its state is acknowledged.
- The free space is measured every 125 ms below the reserve. It is counted in `Frsize` units, and limited by the free inodes.
- A compaction that would leave less than four log segments of space ends without a result and is repeated later. Before, it stopped the node.

**Tests.** `TestMergeFreesItsSpool`, `TestMergePausesOnAFullDisk` and `TestCompactionLeavesTheLastSpaceToTheLog` failed before the fix.

**Rejected.** Requiring twice the spool's size would leave a voter behind for ever whose disk can hold the shard.

**Cost** (reasoned). One range deletion per batch. On a nearly full disk a merge runs at about 20 MiB/s.
