# Compressing what is cold

**Problem.** A replica of chat data took 1.0 byte of disk per *user byte* (field values, without keys), and its index 3.7 GB per TB. Every level had MinLZ in blocks of 8 KiB.
zstd pages of stream entries would take 0.48. The targets are 0.58, an index and filters of 1.8 GB per TB, and at most 5% more CPU time for cached reads and for writes.

**Decision.** The lowest level of a large store gets zstd at level 1 in blocks of 16 KiB, and a background task rewrites older tables ([design](../docs/internals/compression.md)).
Settled chat data takes **0.67**, with an index of 1.9 GB per TB. That needs no new format, and misses the target of 0.58, which needs pages.

## Method

Chat data is 160 shards of 32 streams on three voters. Its bytes are 76% stream entries, 10% hashes and 14% strings. A message has three fields and 184 user bytes, from a word bigram
model of a novel. 200 rounds of 22 KB per shard make 0.71 GB. Builds have `CGO_ENABLED=0` unless noted. The machine was busy, so only bytes and CPU time count, and the latter varies by about 15%.

## Levels and block sizes

One table of the lowest level was built from 48 MB of a loaded store's records, and read through Pebble with a cache of 2 MiB from a file system in memory. Times are the least of three runs.
*Write* and *read* are a compaction's CPU-s per GB of user data. A page is 50 entries. The lowest level has no filters.

| Profile, block | Disk | Index, GB/TB | Write with `GOMAXPROCS` 1; 16 | Read | Point read, µs | Page, µs | Blocks per page |
| --- | --- | --- | --- | --- | --- | --- | --- |
| MinLZ, 8 KiB (before) | 0.976 | 3.69 | 4.6; 5.4 | 1.9 | 13 | 36 | 2.33 |
| MinLZ, 16 KiB † | 0.924 | 1.82 | | 1.6 | 20 | 42 | 1.62 |
| MinLZ, 32 KiB † | 0.910 | 0.90 | | 2.1 | 35 | 67 | 1.32 |
| MinLZ's second level, 16 KiB † | 0.816 | 1.82 | | 2.0 | 27 | 51 | 1.62 |
| zstd 1, 8 KiB † | 0.701 | 3.69 | | 6.5 | 44 | 114 | 2.33 |
| **zstd 1, 16 KiB** | **0.659** | **1.82** | **10.3; 20** | **4.7** | **61** | **93** | **1.63** |
| zstd 1, 32 KiB | 0.624 | 0.90 | 9.4; 16 | 3.4 | 88 | 127 | 1.28 |
| zstd 1, 48 KiB † | 0.607 | 0.60 | | 3.5 | 134 | 168 | 1.17 |
| zstd 3, 16 KiB | 0.627 | 1.82 | 13.5; 40 | 5.0 | 66 | 94 | 1.64 |
| zstd 3, 32 KiB | 0.591 | 0.90 | 13.1; 33 | 3.0 | 93 | 155 | 1.28 |
| zstd 1, 16 KiB, with cgo | 0.634 | 1.82 | 7.2 | 2.2 | 29 | 53 | 1.64 |
| zstd 3, 32 KiB, with cgo | 0.591 | 0.90 | 8.0 | 1.6 | 38 | 61 | 1.30 |

† From a run with `GOMAXPROCS=16` on three cores, whose write times included spinning threads.

- **Pebble's wrapper doubles the cost without cgo.** It creates a decoder for each block, which allocates 50 KB, and an encoder for each processor and table. It uses those encoders in turn,
  so their hash tables leave the processor's cache: level 3 costs three times as much with 16 processors as with one. Pebble 2.1.7 is the newest release, and has no hook for either.
  With a pooled decoder and one encoder, zstd 3 in 32 KiB (0.59) would cost about what the chosen row costs now. That needs a change in Pebble.
- **16 KiB instead of 32 costs 5% of the disk.** Each uncached point read decodes a block, as does the first write of a key, since this level has no filters. Pebble also fixes the block size when a store
  opens, so small stores and incompressible data pay it too. Pages for streams would leave only point reads in these blocks.

## Other data

The text of each record was replaced by random substrings of 1 to 5 MB of real text: comments of Go's library, and translated messages of programs. Cells are disk bytes per user byte.

| | Before | zstd 1, 16 KiB, if it saves 20% | **If it saves 10%** | zstd 3, 16 KiB | zstd 1, 32 KiB |
| --- | --- | --- | --- | --- | --- |
| Technical English | 0.875 | 0.612 | **0.612** | 0.587 | 0.581 |
| German | 0.938 | 0.662 | **0.662** | 0.629 | 0.622 |
| Russian | 0.792 | 0.572 | **0.571** | 0.536 | 0.537 |
| Japanese | 0.844 | 0.787 | **0.643** | 0.608 | 0.597 |
| Chinese | 0.992 | 0.945 | **0.782** | 0.738 | 0.731 |
| Base64 of random bytes | 1.228 | 1.091 | **0.900** | 0.880 | 0.890 |
| Random bytes | 1.228 | 1.119 | **1.119** | 1.119 | 1.111 |

Pebble's `Balanced` profile, which requires 20%, was the first choice, and would have left Chinese and Japanese nearly as they were.
Random values keep MinLZ, and take the same 2.6 CPU-s per GB to write. Their disk, index and blocks per page improve. **Their uncached reads cost 7 to 8 µs more** (5 to 12, and 18 to 26 for a page), for the larger block.

## A node, and the baseline for pages

A store of `ddc51136` with 0.71 GB and a cache of 256 MiB converged in 60 s, in two rounds that took 15 CPU-s and wrote 0.81 GB. Its tables fell from 1.007 to **0.672** (0.647 with cgo), all in the lowest level.
The first round held 0.3 GB of output beside its input. Reads then had a cache of 64 MiB, 64 connections, and no tables in the kernel's cache. Cells are disk reads and CPU-µs of the node, from single runs of 4 s.

| | `ddc51136`, two levels | After | After, with cgo |
| --- | --- | --- | --- |
| Uniform `GET` | 0.66, 62 | 0.62, **104** | 0.61, 79 |
| Zipf `GET` | 0.18, 32 | 0.18, 44 | |
| Page of history | 2.43, 196 | 1.56, 209 | 1.55, 191 |
| Tail page, Zipf | 0.67, 126 | 0.48, 117 | |
| Page of 50 hashes | 25, 1,667 | 25, **3,547** | 23, 2,278 |
| 45% Zipf `GET`, 45% tails, 10% history | 0.71, 99 | 0.59, 119 | 0.62, 98 |

A part of the pages' gain is the single level. A store that keeps taking writes has 11% to 25% of its tables in upper levels, which gives about 0.70, and 2.5 to 3.5 GB of index and filters per TB (calculated).
`ddc51136` and the build without cgo verified every reply from the tables of both new builds, and the build with cgo from those of the one without, and of `ddc51136`.

## Writes

The first design gave zstd to the lowest level of every store above the size of its base level. A store just above that size shrank below it, returned to MinLZ with the next compactions, and was recompressed again.
With 0.39 GB and 8,000 `XADD`s a second, a follower's write then took 94 to 138 µs instead of 81 to 88. Counting dense tables twice ends that cycle.

These are alternating runs of three voters, with CPU-µs of the leader and of a follower per `XADD`. Both stores are small, so they have the larger blocks and no zstd.

| | Before | After |
| --- | --- | --- |
| 0.11 GB, 8,000 a second for 50 s, idle machine | 152, 69; 158, 75 | 150, 67; 152, 67; 152, 70 |
| 0.05 GB, 5,000 a second for 30 s | 158, 79; 155, 69; 149, 75 | 156, 73; 154, 73; 156, 81 |

In the first row, where three other clusters shared the disk, the write p99 was 26 to 29 ms before and 53 to 304 ms after. In the second it was 24 to 35 and 21 to 26 ms.

**A large store can miss the limit of 5%.** Each GB that a compaction rewrites in the lowest level costs 8.5 to 17 more CPU-s, and a new record is rewritten there 3 to 10 times.
Beside about 1,000 CPU-s per GB for single appends with all their compactions, that is 3% to 17% (calculated). Leaving these compactions fast and recompressing later would cost more, since
writes to all shards replace every table within days.

## Counting disk bytes

| Place | Before | Now |
| --- | --- | --- |
| The reserve's 5% | Of user data | Of its disk space |
| Capacity in balancing, removals and `status` | A free byte holds one user byte | It holds the inverse of the compression ratio. Otherwise no empty node could replace one that holds more user data than its disk's size. |
| Deleted data that awaits a compaction | User bytes | Disk bytes |
| The planner's share of a used disk | User data over itself and the free space | Its disk space |
| Admission of a write, a copy, an archive or a new voter | User bytes | Unchanged. It is the bound for incompressible data, passes through the uncompressed log, and errs by a third of one shard. |
| Eviction of retained copies for space | The deficit, in user bytes | Unchanged. The next round evicts the rest. |
| Quotas of learners, retained copies and second holders | Shares of user data | Unchanged, since both sides are user bytes |
| Garbage, and the size of a manual compaction | Pebble's estimates | Unchanged, since they are disk bytes |

The ratio comes from the tables' statistics. Table bytes over replica bytes would rise after each deletion, and make the node that has given up slots give up more.
The coordinator applies the mean ratio of all reports. With each node's own, an empty node has none, and the shares of nearly empty disks would follow the ratio, which itself follows the share.

## Where features meet

| | |
| --- | --- |
| Restart, power loss, failed writes, corruption | `recompression_test.go` restarts from a crash before each write or sync of a rewrite, fails each kind of file operation, and flips bits in fast and dense tables. |
| Erasure | A purge runs in the same goroutine, so it waits for at most one round. Its test decodes the tables, because a search of the bytes finds nothing in a zstd block. |
| Snapshots of backups and copies | A rewrite is a compaction, and keeps what they see. That has a test. |
| Disk reserve, memory | Both limits have tests. Compactions can hold three more sets of encoders, which the cache's size does not limit. They exceed 1 MiB per processor only with values above 64 KiB. |
| The previous release | It reads the tables, and compacts them back to MinLZ, which needs the former disk space. It ignores the reports' new fields, which are sent only from version 7 on. |
| Handoffs, elections, permissions, links | No record, index or message of theirs changes. |

Not measured: a store above 1.5 GB, and copies or restores into a large store. The first table predicts 6 to 15 more CPU-s per GB at their target, which had 7 to 9.5.
