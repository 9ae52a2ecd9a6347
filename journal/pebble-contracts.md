# What the store assumes of Pebble

**Problem.** The store runs Pebble 2.1.7 without its write-ahead log, sets five `Experimental` options, and builds the names of table files.
Pebble promises none of this. A newer version could break an assumption without any error: a purge would take every table for replaced,
or a crash would lose an ingestion.

**Decision.** Each assumption has a test in `internal/storage/pebblestore`. Run that package before changing Pebble's version.

| Assumption | Test |
| --- | --- |
| An ingestion is durable when it returns, unless `MemtableOverlappingFiles` is positive. Then a flush makes it durable. | `TestPebbleIngestionIsDurableUnlessItReportsMemtableOverlap` |
| Writes commit while an ingestion waits for a flush. | `TestPebbleCommitsWhileAnIngestionWaitsForAFlush` |
| A table's file is `BackingSSTNum` with `.sst`, also for a virtual table. | `TestPebbleTablesAreAtTheExpectedPaths` |
| `EnableDeleteOnlyCompactionExcises` cuts out a deleted range, and only after older snapshots are closed. | `TestPebbleExcisesADeletedRangeOnlyAfterOlderSnapshots` |
| `IngestSplit` splits the table around an ingested one. | every caller of `splitTable` |
| `SpanPolicyFunc` ends the tables of a flush. | `TestFlushEndsItsTablesAtPartitions` |
| A table's statistics name its compression profile if Pebble has one of that name. | `TestRecompressionNeedsALargeOrQuiescentStoreAndFreeSpace` |
| No compaction starts without the `CompactionScheduler`. | `TestCompactionsAreHeldOnlyDuringABulkLoad` |

`L0CompactionConcurrency` affects only speed, and has no test of its own.

## Rejected: `DisableIngestAsFlushable`

With this option Pebble flushes before it ingests, so the first assumption is not needed. The guess was that it costs nothing, since the store
waits for that flush anyway. That holds for the ingestion. But Pebble publishes sequence numbers in order, so every later write of the node waits too.

`BenchmarkWriteDuringIngestion` ingests 4 MB over a memtable of 30 MB, beside a writer of one key. These are three alternating runs of five
ingestions on four cores of a busy machine, with the option set in `buildPebbleOptions` for the second row.

| | Ingestion, ms | Slowest concurrent write, ms |
| --- | --- | --- |
| Flushable ingestion, then a flush (kept) | 130, 122, 113 | 20, 18, 17 |
| `DisableIngestAsFlushable` | 120, 114, 119 | 79, 75, 80 |

A memtable can have 256 MiB, and the stall lasts as long as its flush. The second test above fails with the option.
