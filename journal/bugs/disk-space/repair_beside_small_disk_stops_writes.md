# Shards returned to a small disk after their repair had avoided it

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A minute after a repair had moved voters to another region, about 20 of those shards were copied back at once, and the node's shards refused writes.

**Cause.** The region counted as holding a retained copy, although its voter was lost. That allowed learners of up to 16 MiB without staging.

**Fix.** Such a learner [is admitted by its whole size](reads_fill_disk_with_learners.md), with or without a presumed copy.

**A second symptom.** In 2 of 7 later runs, 64 writes were refused within the first 23 s. Samples of the disk every 50 ms, and the node's log, showed two causes:

- Each repair copy was compared with the whole headroom. Concurrent ones all started, and their credit cannot be revoked, so 547 to 567 MiB stayed free instead of 576.
- Each stored chunk was charged twice its size for up to two measurements, also against clients' writes. The node logged that it was below its reserve of 512 MiB with 548 MiB free.

**Its fix.** A repair copy starts only if it fits beside the rest of the open ones and the unwritten chunks. Its charges limit only other copies.

**A third cause.** With 600 shards of 0.75 MB, the repair stopped at its limit, and compactions of those copies then took up to 157 MiB for about 1 s. The node refused 492 writes.
The reserve exists for compactions, so the space that they are about to free now counts as available. That only cancels a fall since the last measurement, and ends at half of the reserve.
In 8 such runs, free space fell to between 413 and 516 MiB, and no write was refused. A first version omitted the inputs that reads still used, and one of its 4 runs was below the reserve for 0.25 s.

**Cost.** Near the limit, fewer repair copies run at once. While compactions run, each measurement reads Pebble's metrics twice.

**Test.** `TestReadsAddNoLearnerNearTheReserve`, and `TestConcurrentRepairCopiesStayAboveTheReserve`, in which the earlier code left 297 to 459 records free, of a reserve of 500.
`TestCompactionsMayUseTheReserve` and `TestOutputOfARunningCompactionIsMeasured` cover the third cause. The original script passed 12 of 12 runs after the second fix.
