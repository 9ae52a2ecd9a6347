# A removed node exited with the only intact archive

Status: fixed

**Found by.** An independent check of operator commands (a model), on real processes.

**Symptom.** Two voters had the same damage, so the intact third was quarantined. `node remove` archived its records on the leaving node,
which then exited.

**Cause.** Neither the drain nor the exit counted archives.

**Fix.** The node [stays](../operations/node_remove_discards_last_copy.md) until `shard delete-archive`.

**Test.** `TestRemovalWaitsForDeletionOfArchive`.

**Cost.** Such a removal needs one more command.
