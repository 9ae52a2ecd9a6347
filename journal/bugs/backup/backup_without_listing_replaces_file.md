# A backup without a listing replaced the last good file

Status: fixed

**Found by** an independent check of backups (a model).

**Symptom.** At a partitioned node, `backup --overwrite` replaced the file by one with no shard, which `restore --check` called intact.

**Cause.** A failure to list the shards was only printed. Only a shard that failed by name marked the file as incomplete.

**Fix.** The failure is written into the file, as a failed section with an empty name. Such a file replaces no other, and `restore` restores its shards and
exits with 1, as does `--check`.

**Test.** `TestIncompleteBackupKeepsTheFile`.

**Cost.** The backup format stays 1.
