# An unfinished recovery hid an archive

Status: fixed

**Found by** an independent check of the operator's tools (a model), on real processes.

**Symptom.** After an interrupted `shard recover`, `backup --archive` denied an archive that `shard copies` listed. Finishing the recovery deleted it.

**Cause.** The command searched the predecessors only if the successor had no complete copy, and not if it lacked the archive.

**Fix.** It also searches the predecessors, and then all superseded shards of the name.

**Test.** `TestArchiveCanBeSavedDuringUnfinishedRecovery` failed before the fix.

**Cost.** None.
