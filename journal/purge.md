# Deleted data must leave the files

**Problem.** Values were still in a region's files 37 minutes after `restrict --wait` and `drop`. Pebble removes deleted data
only when further writes cause a compaction, and it keeps up to five old write-ahead logs for reuse. An idle node does neither.

## Two grades

Pushing a deletion through all levels rewrites about 11 tables in each: by estimate 1 to 2 GB per key range at 1.9 TB. For some
300 evictions a day and three ranges each, that would be about 1 TB a day, 25 times what the node's clients write. So only a drop
or a restriction gets a hard bound. Everything else gets a bound on space.

**Purge.** The batch that completes a deletion stores a request. A round 15 s later waits for [older snapshots of that shard](bugs/drops/backup_of_other_shard_delays_erasure.md), empties the
log, searches the tables for a key of the shard, and rewrites only ranges that have one. Every node hears of every drop, so a node
that never had the shard must rewrite nothing.

- Pebble's manual compaction never rewrites the lowest level alone. A deletion of *range keys*, of which the store has none,
  changes no data and makes it merge through every level.
- Ingestion and excision leave virtual tables. One half of a split file keeps the other half's bytes on disk, outside its own
  bounds. So the files of virtual tables are searched too.
- A restriction's notice used to end once the replica had applied it. It now stays until the replica is gone.

**Space.**

| Option | Outcome |
| --- | --- |
| A request whenever a shard shrinks by a quarter | Not built. It misses 10,000 small shards that each lose a little. |
| Compare each shard's disk use with its size | Not built. Compression hides the garbage. |
| Pebble's estimate of the garbage under each table's deletions | Chosen. It needs no state, and covers logs, copies and sweeps. |

That estimate assumes the mean value size, so 1,000 deleted values of 1 MB among a million small ones would count as 1 MB.
Deletions therefore carry their size. A rewrite that frees under 1% is skipped. A large value that is overwritten by a small one is not counted.

**Scans.** A scan that skips over 1,024 deleted keys reports its range. After 100,000 skipped keys, the range is flushed, and
compacted if that did not help. Such work gets a tenth of the time.

## Found on the way

- `TestCrashKeepsAPrefixOfBufferedAndDirectBatches` hung because `MemFS.ReuseForWrite` takes a read lock twice. No log is reused now.
- Pebble syncs the names of a new manifest and of its marker together. A simulated crash kept only the marker, and the store did not
  open. The manifest's name is now synced first.
