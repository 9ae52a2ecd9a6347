# A salvage under writes overflowed a node's stack

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** `backup --salvage` under writes to a sorted set ended the source node with a stack overflow.

**Cause.** The log was replayed on a batch over the live engine, while the replica applied the same entries. The state machine read tree nodes of several
states, and followed a cycle.

**Fix.** The replay reads and writes `storage.Overlay` over the export's snapshot, so it sees exactly one state.

**Test.** `TestSalvageUnderWritesIsOneState` fails when the export reads the live engine. `TestOverlayReadsLikeAnIndexedBatch` compares the overlay with a
model.

**Cost.** None: the replayed writes were held in memory before too.
