# A backup of another shard kept a dropped shard's values in the files

Status: fixed

**Found by** an independent check (a model), on real processes.

**Symptom.** The values were still in the files 100 s after the drop, and stayed until the backup ended.

**Cause.** Compactions keep what any snapshot sees, so a purge waited for all of them.

**Fix.** A snapshot reads one shard, and records which. If only snapshots of other shards remain after a second, the purge empties the log, excises those of the shard's key ranges that have no live key,
and rewrites the files that the excision has split. Pebble's excision ignores snapshots. The ordinary purge follows once they are closed, and delays no other request meanwhile.

**Cost** (reasoned). A shard can return at any time, so each excision holds back all commits for two syncs, and all ingestions for the pass.
A backup, check or copy of the purged shard itself still delays its erasure.

**Test.** `TestPurgeWaitsOnlyForSnapshotsOfItsOwnShard`.
