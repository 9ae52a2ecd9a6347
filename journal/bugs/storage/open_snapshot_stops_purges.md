# A node that took a new id never erased dropped data

Status: fixed

**Found by** an independent check of storage (a model), as a lead, and reproduced on real processes.

**Symptom.** A node took a new id during a backup. A shard that was dropped later was still in its files after 100 s. Without the backup, it was gone after 13 s.

**Cause.** The process restarts its services on the same engine. The stopped ones left the snapshots of backups, copies and checksums open, and a purge waits for all earlier snapshots.

**Fix.** Those services open their snapshots through a tracker, which the node closes once its workers have stopped.

**Test.** `TestStoppedNodeClosesSnapshotOfUnfinishedBackup` covers the tracker. Only the run on real processes covers the node's call: the data was gone within 15 s, three times.

**Cost.** None.
