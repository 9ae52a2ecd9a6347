# One old pending entry made XAUTOCLAIM scan all acknowledged ones

Status: partly fixed

**Found by** an independent check of commands (a model), on real processes.

**Symptom.** After 800,000 acknowledgments behind one pending entry, 500 `XAUTOCLAIM` stopped the shard's writes for 7 to 13 s.

**Cause.** A scan of pending entries passed a tombstone for each acknowledged one, until a compaction.

**Fix.** In version 6, a group that has 1,024 deletions between its pending entries lists the older ones in a rank tree, which passes no tombstone. A group whose entries are acknowledged in order has no tree.
Ending the scan after the last pending entry was rejected, since one old and one new entry defeat that.

Two scans still pass tombstones until a compaction: that of a large set or hash that has shrunk to a few elements, such as `SPOP` with 45 to 95 ms after 500,000 removals, and that of a group that `XGROUP SETID` has moved back.
That compaction waited for the store's next round, up to 15 s. It now starts once such scans have skipped a million keys, of which the last one 100,000. The scans until its end stay slow.
Tombstones differ between replicas, so they cannot count as a request's work.

**Test.** `TestOldPendingEntriesCostNoScanOfAcknowledgedOnes`, `TestPendingIndexChangesNoReply`. `TestVerySlowScansStartTheirCompactionAtOnce` also shows the slow first scan as an expected failure.
