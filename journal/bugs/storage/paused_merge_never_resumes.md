# A merge that had paused for disk space never resumed

Status: fixed

**Found by** an independent check of [the fix of the spool's merge](../disk-space/spool_merge_fills_disk.md) (a model).

**Symptom.** A voter with 300 MiB on a disk of 1 GiB missed 390 MiB of interleaved keys. In 2 of 4 runs, its merge stopped with 60 MiB free, and its shards refused writes without end.

**Cause.** The merge deleted its spool and left it to compactions to free the space. Those had to rewrite the interleaved records too, for which the disk had no room.

**Fix.** Near the reserve, the merge flushes after every 16 batches and cuts the merged range out of the tables, which needs no space. It then uses no bulk batches, whose 32 MiB
defeated the pacing. A disk below 8 GiB also gets smaller tables and a smaller base level, and so smaller compactions.
In 8 runs with 390 or 440 MiB, every merge finished within 15 s of the restart, with at least 106 MiB free and no aborted compaction.

**Tests.** `TestMergeFinishesWithoutCompactions` fails without the fix. `TestFreeRangeNeedsNoCompactionAndKeepsEarlierBatches` checks the engine, also across a crash.

**Limit.** If another program takes the disk below an eighth of the reserve, the merge waits until it frees space.

**Cost** (reasoned). One flush per 16 MiB of such a merge, and more compaction on small disks.
