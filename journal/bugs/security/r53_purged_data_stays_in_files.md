# Dropped or restricted data stayed in some files

Status: fixed

**Found by** a review of the manual's limits (a model).

**Symptom.** A removed node's directory kept the values of its former shards, also after their drop. Key names stayed in `MANIFEST` files until a node had restarted twice.

**Cause.** A removed node deleted its replicas, but exited before any compaction. Pebble's manifest is a log with the first and the last key of every table that has existed since the store was opened, and Pebble keeps the previous one too.

**Fix.** A removed node purges all deleted keys before it exits. It deletes no key for that, so it cannot lose one. Its exit takes as long as those compactions.

Pebble has no call that starts a new manifest, and does so by itself only above a size, and after more changes of tables than the store has tables. That size is now 128 KiB.
After a purge, the store ingests and excises up to 256 tables without values in each round, until Pebble has started a new manifest. It then deletes the earlier ones.

**Cost.** A purge writes and syncs half as many small files as the store has tables. At 256 in 15 s, the names in a store of 60,000 tables stay for about 30 minutes (computed; the test has 768 tables).

**Archives.** A restriction also left the archive of a damaged replica in an excluded region, because it can be the only copy of acknowledged writes. That node now sends the stored bytes to the shard's leader,
within the link's budget for copies, and deletes its own once the leader has synced the last chunk. The move resumes after a restart of either node. The leader deletes a part that gets no chunk for 3 minutes.
It accepts chunks only while it has an allowed replica, so a drop or another restriction covers the new archive.

The move needs cluster version 6, and space at the leader. Until it has both, `shard restrict --wait` fails and `status` names the archive, as before. One chunk is in flight at a time.
If the last reply is lost and the next attempt fails too, two allowed nodes can end up with the archive. `shard delete-archive` deletes both.

**Limit.** Nothing can erase the directory of a node that was removed while silent, and never runs again.

**Test.** `TestRemovedNodeLeavesNoValueInItsFiles` and `TestPurgeRemovesKeyNamesFromEveryFile`. `TestRestrictionMovesArchive` was an expected failure before the move.
It replaces `TestRestrictionKeepsArchive`, together with `TestRestrictionMovesArchiveOfRemovedQuarantinedReplica` and `TestRestrictionKeepsArchiveThatCannotMove`. Each restores the archive and reads its value.
