# With syncs of 0.35 s, a failover never restored writes

Status: partly fixed

**Found by** an independent check of congestion (a model), on real processes.

**Symptom.** With syncs of 0.26 to 0.35 s at both followers, no write succeeded in the 60 s after the leader's crash. Each was applied, and answered with `UNKNOWN`.

**Cause.** The rollback detector synced every 250 ms on the log's queue, which was then never empty. Each log batch took two syncs, and a write needs three batches within 1.8 s. Batches that only held responses back were synced too.

**Fix.** From 125 ms per sync, the detector's batches wait for those of the log, which carry its changes. Its periodic one waits until the disk has been idle for three syncs, and comes at least every 1.5 s. A batch that stores nothing is not synced.
The limits for a [slow leader](slow_disk_leader_keeps_role.md) had included the wait for the detector. They are now 200 ms for 2 s, and 125 ms for a campaign or a handoff.

**Result.** On real processes, the first write succeeds after 5.4 s. In 61 schedules in virtual time:

| Syncs | First write | Writes of two clients in 20 s |
| --- | --- | --- |
| 0.26 s | 3.1 to 4.6 s | about 30 |
| 0.35 s | 3.7 to 5.9 s, and once 7.2 s | about 22 |

With only the detector's change, 0.35 s gave 5.1 to 7.0 s in 11 schedules.

**Remaining.** The node lease, the election and the first commit take 1.5 s and six syncs, or 3.7 s. A write that began over 1.8 s before that fails, and its retry needs three more syncs. Other shards' batches and the closing of the failed node's contact can each add one. From about 0.45 s per sync, writes would miss their deadline even without a failover (reasoned).

**Test.** `TestFailoverWithSlowSyncsRestoresWrites` failed before the fix. `TestFailoverWithSlowSyncsIsTimely` is expected to fail.

**Cost.** Reasoned: peers learn the sequence of an idle node with such a disk every 1.5 s instead of after every sync. The sequences that cover acknowledgments and votes are stored as before.
