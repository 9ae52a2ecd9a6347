# One write-ahead log of our own

**Problem.** Raft entries were Pebble keys behind a [write buffer](write-cost.md), whose redo records passed through Pebble's log and
its memtable. A loaded byte was written 12 times at 1 GB. A staging snapshot kept all redo records, so that a flush grew from 1 to 247 MiB.

**Roofline.** A value must be written once as an entry, and 3.0 to 3.3 times by flushes and compactions.

## Options

| Design | Log bytes per byte | Verdict |
| --- | --- | --- |
| The write buffer, last in b0fd3e1 | 3, and redo records in tables | Deleted |
| Entries in a log; applied records unlogged, and applied again after a crash | 1 | Not built |
| **Entries only in a log, which also holds every other batch** | 2 | Chosen |

The second design has two orders of durability. Every synced write outside the log then needs a flush: a staging cursor, an installed
snapshot, a retained copy, a notice. A wave has thousands. An idle shard's applied state would also fall back by a whole memtable, and
stay there until a leader tells it the commit index. The third design writes each value once more, and keeps the contract that all
protocols and the simulator's engine rely on: a crash keeps a prefix of all batches.

| Entries of idle shards and lagging followers | Verdict |
| --- | --- |
| Rewrite them at the head of the log | They are rewritten for ever, stay in the index, and are read at each restart. |
| **Spill them to Pebble when their segment is removed** | Once per entry. It is also where format 2 has them, so no entry is migrated. |

## Results

Both versions had the same other code. 8-core virtual machines; the byte counts do not depend on their noise.

| | Write buffer | Log |
| --- | --- | --- |
| Bytes written per byte loaded, 1 GB, cache of 512 MiB | 12.1 | 6.1; 5.5 with later changes |
| Load, MB/s, one run each | 14.4 | 17.9; 18.9 |
| CPU µs per SET at saturation, alternating | 123, 103, 102 | 127, 102, 110 |
| The same on another machine | 115, 138, 150 | 128, 131, 141 |
| CPU µs per request at the production rate, one run each | 325 | 329 |

**The log halves the bytes, and its CPU time is the same within the noise.** I expected it to save CPU too. But the buffer merged the
versions of a shard's state and of hot keys, and sorted 2 s of writes. Memtable inserts are now 14% of a saturated node.

The longest replay, 400,000 single writes that nearly fill a memtable of 256 MiB, took 3.1 s on a busy machine (`BenchmarkOpen`).

## What it needed

- **An exact flushed position.** Blind writes could be replayed twice, but not over an ingested table, which the log does not hold. So every
  batch sets a key to its position. Pebble flushes the memtables that an ingestion overlaps, and the others commute with it.
- **A sync before each flush.** Otherwise the tables could have a batch's write sequence without its entries. Pebble has no hook, so creating the table does it.
- **A flush after an ingestion that Pebble has queued behind a memtable.** Without its own log, Pebble returns before that is durable.
  Turning the queueing off would block all commits for the length of a flush.
- **A seal at the end of each segment,** written after the next one exists. A missing newest segment is otherwise just an older log.
- **The synced position in each record.** A later record proves that an invalid one was durable. Damage to the very last write of a crashed
  process still looks like a torn tail. It is then a rollback, which peers detect.
- **Checkpoint records,** with the first needed segment and the flushed position. They reveal a missing oldest segment, and tables that went
  back alone, as after a [damaged manifest](corrupt-manifest.md). An ingestion was covered only by a flush 15 s later, and until then a store opened without
  its tables but with the batches after it. The log now names one ingested key, which the replay must find.

## Tests

Each of these removals fails a test: the sync before a flush, before an ingestion, before a segment's removal, or of the directory; the flush after
an ingestion; skipping flushed records; erasing a torn tail; the check of synced positions. Two of the eight passed the random crashes, and got
tests of their own. Pebble's file system in memory never makes an unsynced deletion durable.

500 simulator seeds passed with every node on this engine. Three nodes with memtables of 8 MiB lost power together twice under load, on a
virtual disk that drops unsynced writes. All 135,316 acknowledged writes were read back, and no node changed its id.

## Tried and dropped

CPU and latency of 500 synced bytes, from a script on a busy machine whose ext4 is on a virtual disk:

| File | CPU µs | p50 µs |
| --- | --- | --- |
| Appended | 158 | 369 |
| **Allocated ahead** | 137 | 307 |
| Filled with zeros, in one write; in pages | 157; 132 | 308; 297 |
| Allocated ahead, `O_DIRECT` and `O_DSYNC` | 101 | 222 |

- **Direct writes** saved 7% at the production rate. But the event loop reads entries for a lagging follower, and would then wait for the disk once per entry.
- **Recycled segments** were not built. Zeros gained nothing, and old values would stay in files.
