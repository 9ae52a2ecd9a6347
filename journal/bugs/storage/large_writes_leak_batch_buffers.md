# Writes of large values leaked their batch buffers

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** 700 writes of 4 MB took all three voters to 2.2 GiB of live heap, under a limit of 1 GiB.

**Cause.** Each of the record cache's 4,096 stripes kept a pointer to its last batch, which holds a buffer of up to 8 MiB after it is closed.

**Fix.** A stripe drops the pointer at the end of its last commit. The same load leaves 13 MiB of live heap, and peaks at 887 MiB resident.

**Test.** `TestCommittedBatchesAreCollected`.
