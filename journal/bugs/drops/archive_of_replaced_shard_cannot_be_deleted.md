# After a replacement, delete-archive did not find a listed archive

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** `shard copies` listed an archive under the shard's present name, and `shard delete-archive` refused that name.

**Cause.** The command asked the nodes by name, and an archive keeps the former one.

**Fix.** If the name finds no such archive, the command asks by the shard's id.

**Test.** `TestArchiveFromBeforeAReplacementIsDeletedByThePresentName`.
