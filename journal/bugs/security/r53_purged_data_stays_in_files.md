# Dropped or restricted data stays in some files

Status: partly fixed

**Found by** a review of the manual's limits (a model).

**Symptom.** A removed node's directory kept the values of its former shards, also after their drop. Key names stayed in `MANIFEST` files until a node had restarted twice.

**Cause.** A removed node deleted its replicas, but exited before any compaction. Pebble's manifest is a log with the first and the last key of every table that has existed since the store was opened, and Pebble keeps the previous one too.

**Fix.** A removed node purges all deleted keys before it exits. It deletes no key for that, so it cannot lose one. Its exit takes as long as those compactions.

Pebble has no call that starts a new manifest, and does so by itself only above a size, and after more changes of tables than the store has tables. That size is now 128 KiB.
After a purge, the store ingests and excises up to 256 tables without values in each round, until Pebble has started a new manifest. It then deletes the earlier ones.

**Cost.** A purge writes and syncs half as many small files as the store has tables. At 256 in 15 s, the names in a store of 60,000 tables stay for about 30 minutes (computed; the test has 768 tables).

**Still open.** A restriction leaves the archive of a damaged replica in an excluded region. It can be the only copy of acknowledged writes, so only an operator deletes it. `shard restrict --wait` fails while one remains,
and `status` names it. A fix would move it to another node, which needs a new transfer of records that match no sum, and was not attempted.

**Limit.** Nothing can erase the directory of a node that was removed while silent, and never runs again.

**Test.** `TestRemovedNodeLeavesNoValueInItsFiles` and `TestPurgeRemovesKeyNamesFromEveryFile`. `TestRestrictionMovesArchive` is expected to fail.
