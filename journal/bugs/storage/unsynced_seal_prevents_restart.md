# A restart left the seal of a segment unsynced

Status: fixed

**Found by** an independent check of disk faults (a model).

**Symptom.** A node was killed between the write of a segment's seal and its sync, restarted, and lost power within 30 s. It then refused its store as corrupt.

**Cause.** Recovery followed the seal in the page cache into the next segment, and synced only that one.

**Fix.** Recovery writes and syncs every segment from the last position that is known to be durable, in order.
[The entry on failed syncs](restart_trusts_failed_sync.md) has the details and the cost.

**Test.** `TestRecoveredRecordsSurviveALaterPowerLoss/kill_before_sync`, which failed before the fix.
