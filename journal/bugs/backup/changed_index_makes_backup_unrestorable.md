# A changed index or a lost tombstone made a complete backup unrestorable

Status: fixed

**Found by** an independent check of the operator's tools (a model), with one changed bit in a stopped node's store.

**Symptom.** The next backup was complete, and its restore refused the shard for a wrong record sum.

**Cause.** A scan selects changes by each record's index and by tombstones. The record sum covers neither, so it still matched.

**Fix.** Unless the change index confirms the changes, the node merges the shard's layers after the upload. If they do not have the record sum, it saves the shard in full.

**Cost.** Each changed shard below 256 KiB, and each with too many changes for the index, is read back from the store in each backup.

**Change indexes.** A lost entry of a large shard's change index [shows from version 6 on](../checksums/changed_change_index_deletes_cached_key.md). Entries of version 5 confirm nothing, so their shard is read back too.
Before `upgrade finalize`, and once after it, each backup therefore reads all layers of every changed shard from the store.

**Later change.** Each backup now [reads back every shard that reuses a layer](r41_complete_backup_cannot_be_restored.md).

**Test.** `TestBackupOfAReplicaWithALostTombstoneRestores`. `TestBackupOfAReplicaWithALostChangeIndexOfVersion5Restores` failed while entries of version 5 were trusted.
