# Restoring faster

**Problem.** A restore loaded 25 to 50 MB/s or 16 small shards a second, and led all shards from one region. The targets are 100 MB/s and 1,000 shards a second, each led from its home.

**Roofline.** A small shard needs about ten round trips of up to 250 ms, so 1,000 a second need over 2,000 in flight. Large shards are limited by the disk. The benchmark's six nodes share one
that writes 1.3 to 2.3 GB/s. Three replicas that write each byte 6.6 times allow 65 to 115 MB/s, and at 3.4 times 125 to 225 MB/s.

`go run ./benchmarks/restore -shard-count N -keys-per-shard K` restores incompressible values of 1,000 bytes into six emulated regions with 10 Gbit/s links, and reads every value back.
Unless noted, the figures are three alternating runs on an idle 32-core AMD EPYC.

| Change | Load | Before | After |
| --- | --- | --- | --- |
| Batches of 256 small shards (2ede59b) | 10,000 of 10 KB | 16 a second, on 120 | about 6,000 shards when the run was ended after 40 s |
| The router takes the new record, the leader retries a busy command itself, no slow start (f297ced, measured with the next row) | the same | as above | 1,473 to 1,517 a second |
| | 12 of 60 MB | 44 to 55 MB/s | 52 to 59 MB/s, within the noise |
| Count permitted replication as bulk traffic (1d9ab93) | 8 MB at 10 Mbit/s, virtual time | 37% of the link | 59%, with the slowest read at 60 ms in both |
| The shared write-ahead log (06b678a, with three small tunings of the request path) | 12 of 100 MB | 71 to 94 MB/s, 23 to 24 GB written | 110 to 120 MB/s, 12 to 13 GB |

I expected concurrency alone to suffice for small shards. It stalled instead, probably on the searches that each retry forced. The third change confirms a guess in [backup.md](backup.md).

| Load | 0cdcc34 | f88d6dd |
| --- | --- | --- |
| 12 of 30 MB | 23, 48, 50 MB/s; 2 at home | 76, 77, 77 MB/s; all at home |
| 12 of 300 MB, one run | | 91 MB/s; all at home |
| 120 of 10 KB | 7.3 s; 20 at home | 2.8 to 2.9 s; all at home |
| 1,000 and 10,000 of 10 KB, one run each | | 3.0 s, and 7.5 s or 1,331 a second; all at home |
| 1 of 600 MB, one run on a busy machine | | 30 MB/s; not at home when the command returned |
| 1 of 3 GB, one run on a starved host | | unfinished after 100 s, including the generation of the file |

So 100 MB/s is met at 1.2 GB, and missed at 3.6 GB and by a single shard. Why one shard is so much slower was not isolated. Its records pass through one Raft log and one apply task at a time.

The load sometimes moves leadership, and the planner moves no shard without demand. The last leader now hands the shard back in the background.

Not built: sending the records to each voter for ingestion as tables. It would write each byte once, but a voter or a staged copy that missed part of them could not tell from its log.

## One large shard

A profile and a log of the leader's queue showed three causes.

1. **Applying took 13 µs or more per record**, in one task that was 88% busy at 50 MB/s. 45% of it looked up absent keys, and a third, partly within that, filled the record cache. Now one scan proves a chunk's
   range empty, and its records skip the cache (e26db28). On a busy machine the steady rate went from about 52 to 95 MB/s, in one run each.
2. **Raft sent a follower 8 MiB per round trip**, or 70 MB/s at 120 ms. A commit needs only the nearer voter, so in virtual time the other fell out of the log and needed staging. The leader now proposes loads in order,
   at the rate of the slowest member, with 32 MiB in flight (a6fddc8). For 300 MB in virtual time, sent from 130 ms away: 87 MB/s before, 59 with the queue alone, 90 with Raft's larger limit, and 92 with 32 MiB
   of pending loads instead of 16. Raft's limit is fixed when a replica is created, so it rose for all shards. The overload tests still pass.
3. **The command did not wait for the hand-back.** It now does, for up to 20 s.

The benchmark also read a shard back with one client, which took longer than the restore. That probably explains the unfinished run above.

| Load | Machine | Before | 7974297 |
| --- | --- | --- | --- |
| 1 of 30 MB | 32 cores | 16, 17, 18 MB/s | 17, 17, 17 MB/s |
| 1 of 300 MB | 32 cores | 32, 51, 55 MB/s | 73, 67, 71 MB/s |
| 1 of 300 MB | 8 cores | 39, 37, 35 MB/s | 43, 56, 47 MB/s |
| 1 of 3 GB | 8 cores | | 70, 60, 68 MB/s |
| 10,000 of 10 KB | 8 cores | 1,026, 935, 854 a second | 1,181, 1,287, 1,124 a second |

"Before" is 0d145ca on 32 cores. On 8 it is 90df4ea with debug logging, so those rows include other changes. Every shard was led from its home.
About 1.4 s of each restore does not depend on its size, so a single shard of 300 MB misses 100 MB/s although each further byte moves at about 110 MB/s.

## Ingesting the loads

A timeline of one shard showed neither the disk nor the processors busy. On these virtual machines the first touch of a page is the expensive step: 2 GB took 5.8 s through the page cache,
and 0.8 s with direct writes. Each loaded byte touched the log's cache twice, a memtable, a table's cache and several new buffers.

| Option | Verdict |
| --- | --- |
| Ingest the records, and store the applied state in a later batch | After a crash between them, the repeated loads find their keys, and the shard's size differs between replicas. |
| Keep a table open across apply tasks, as staging does | Log truncation, checksums and removal assume that the applied state is stored. |
| **Collect 16 MiB of committed loads, for up to 2 s, and ingest them with the state** (c2ee755) | The log still has every record. The leader answers a load at its commit, or the write window would stay full. |

Loads that arrive out of order or twice end a table early. Shards below 1 MiB are applied as before. Buffers of the backup's reader, of appends and of log batches are now reused (a38593a, db5383f).
On 4 busy cores, one shard of 600 MB went from 44 MB/s to 55 with ingestion and the reader, and to 63 with the other buffers, in one run each.

| 32 cores, alternating | ab3cb01 | With these changes | Written per byte and replica |
| --- | --- | --- | --- |
| 1 of 300 MB | 27, 77, 58 MB/s | 88, 83, 77 MB/s | 2.9 to 2.1 |
| 12 of 100 MB | 97, 110, 108 MB/s | 122, 119, 117 MB/s | 2.9 to 2.3 |

One shard of 300 MB still misses the target: even 10 KB take 1.2 s, for the round trips of reserving, creating and opening it. Twelve shards run at about 165 MB/s between start and end, which is
what the restoring node's window of 64 MiB allows at 0.4 s per load. A larger one would exceed the send queue to one peer. A restored shard has tables of 4 to 16 MiB, so a wholly restored node of 2 TB
would have over 120,000 until compactions merge them.
