# Repeated catch-ups filled a follower's disk

Status: fixed

**Found by** an independent check of the [previous fix](small_backlogs_fill_follower_disk.md) (a model), on real processes.

**Symptom.** A follower missed one `SET` of 60 kB in each of 800 shards, restarted with 20 MiB free, and exited after 10 to 15 s.

**Cause.** A pass that did not fit was discarded only after its first chunk had been written, and was repeated every 10 s. Compactions had no space to free those
chunks. No budget allowed for the flush of the writes that the store had accepted.

**Fix.**
- Each measurement of the disk includes the space that a flush of the write-ahead log may need, and no budget of the node includes that space.
- Below half of the reserve, a chunk is checked before it is written. Chunks and merges count against the free space until a measurement includes them.
- A discarded pass is repeated only once the shard has shrunk or the disk has more space.
- A follower whose flush needs all its free space takes no entries, unless a quorum needs it.

**Tests.** `TestRepeatedCatchUpsLeaveSpaceForTheFlush` and `TestFollowerLeavesSpaceForTheFlushUnlessAQuorumNeedsIt` failed before the fix.

**Cost.** Reasoned: below a quarter of the reserve, a follower takes less of its backlog. If its log is larger than its free space, it lags until it gets more space.
A leader, and a follower that a quorum needs, still log deletions in the last free space, since nothing else could free any.
