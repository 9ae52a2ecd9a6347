# R27: records that are never collected, and two small delays

Status: open

**Found by** the project's own reviews (a model), recorded in [drop-and-recover.md](drop-and-recover.md) and [real-sizes.md](real-sizes.md).

**Symptom.** There are three separate defects.

- Notices, waivers and replica tombstones are never deleted, so they grow with drops, accepted losses and removed replicas.
- A throttled wave of copies rose from 250 to 420 MB/s instead of being steady. Probably `mayOvertake` causes it: it compares deadlines, and not target times.
- `readSemaphore.acquire` missed a release between its check and its wait. If no other followed, the read waited 250 ms. This is fixed: the semaphore counts its waiters.
  `TestWaitingReadMissesNoRelease` failed before that.

**Test.** `TestTombstoneOfDroppedShardIsCollected` in `internal/control/lifecycle` is expected to fail, an hour after a drop that all nodes have seen. The wave of copies has no test.

**Fix.** None has been attempted. A tombstone keeps a late message from [starting a replica again](catalog-creation.md), so a timeout alone cannot collect it.
