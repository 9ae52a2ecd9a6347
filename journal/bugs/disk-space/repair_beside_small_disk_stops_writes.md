# Shards returned to a small disk after their repair had avoided it

Status: partly fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** A minute after a repair had moved voters to another region, about 20 of those shards were copied back at once, and the node's shards refused writes.

**Cause.** The region counted as holding a retained copy, although its voter was lost. That allowed learners of up to 16 MiB without staging.

**Fix.** Such a learner [is admitted by its whole size](reads_fill_disk_with_learners.md), with or without a presumed copy.

**Still open.** In 2 of 7 later runs, on a busy machine, 64 writes were refused within the first 23 s. Three of the other runs ended with only 21 to 27 MiB above the reserve.
That refusal is not traced, and no test shows it.

**Test.** `TestReadsAddNoLearnerNearTheReserve`.
