# Dropped or restricted data stays in some files

Status: partly fixed

**Found by** a review of the manual's limits (a model).

**Symptom.** A removed node's directory kept the values of its former shards, also after their drop. Key names stay in `MANIFEST` files, and a restriction leaves the archive of a damaged replica.

**Cause.** A removed node deleted its replicas, but exited before any compaction. Pebble's manifest is a log with the first and the last key of every table that has existed since the store was opened.

**Fix.** A removed node purges all deleted keys before it exits. It deletes no key for that, so it cannot lose one. Its exit takes as long as those compactions.

**Still open.** The key names, until the node has restarted twice. Pebble has no call that starts a new manifest, and does so by itself only after as many changes of tables as the store has tables, of which there can be 60,000.
No change of Pebble was attempted.

**Not changed.** An archive can be the only copy of acknowledged writes, so only an operator deletes it. `shard restrict --wait` fails while one remains, and `status` names it.

**Test.** `TestRemovedNodeLeavesNoValueInItsFiles`. `TestPurgeRemovesKeyNamesFromEveryFile` is expected to fail.
