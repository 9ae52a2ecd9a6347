# Finding changes without a scan

**Problem.** A return to a retained copy scanned the whole shard: 2.8 GB read for 3 GB, even with no change, since a membership
entry had raised the index. Tombstones lay among the records for up to 8 days, so a command's time followed dead data too.

**Roofline.** The changed records themselves: 1.1% of the shard for 1% appended. If each has been compacted into its own block of 8 KiB,
which holds 26 records, then 1 - 0.99^26 = 23%.

## Options

The table is arithmetic. The summaries were [measured later](#the-summary-measured).

| Option | Extra writes | Read for 1% scattered changes |
| --- | --- | --- |
| Highest index per range of 256 records | 1 per changed range | 92% |
| The same per 26 records | 1 per changed range, and range boundaries to maintain | 23% in every level, and 1 key in 26 for the summary |
| One key per (index, key), deleted on overwrite | 2 per write; one of them alone had cost 44% more CPU | 1% to 23% |
| One list of keys per applied batch, trimmed from the oldest | 1 per batch, and 1 deletion later | 1% to 23%; nothing for deletions |

A summary cannot tell which record of a range changed, so it reads the old blocks in the lowest level too. A lookup stops at the first
level that has the key, where recent writes are dense.

The list grows with writes, not with distinct keys, so a hot counter pushes older changes out of it. A first design had no tombstones
besides the list, and would then have needed a full copy. So the index only accelerates: tombstones moved to a prefix of their own,
in key order, and a scan that merges both remains the fallback. At 3% of a 300 MB shard and 70 bytes a write, the index covers six days of
the mean rate of 0.25 writes a second.

One number describes it: every stored record from that index on is listed. A small shard lists nothing and moves that number past each
write, which is also what keeps membership entries from counting. A copy lists what it receives, because tomorrow's source is often
a replica that did not exist when the retained copy was made.

## Measured

Bytes that all nodes read from files and sockets, for 3 GB in 10 shards (`BenchmarkStorage`, default caches, 8 virtual cores, one run each):

| Change | Streams, 0cdcc34 | Streams, new | Strings, 0cdcc34 | Strings, new |
| --- | --- | --- | --- | --- |
| None | 2,790 MB | 0.16 MB | 2,546 MB | 0.16 MB |
| 1% appended | 98% | 1.1% | 99% | 3.0% |
| 1% scattered | 93% | 0.03% | 88% | 1.7% |

Other runs had 2.4%, 4.2% and 10.6% for appended strings. New strings are scattered by their hash, so the figure depends on whether a
compaction has already spread them.

Wrong guess: that the lookup of a deleted key stops at its deletion. Pebble goes on through every level, and scattered deletions read
22.6%. The list now marks deletions, which need no lookup.

The index costs an applied write about 1 to 2 µs: 27.4 (21.4 to 28.0) against 28.9 (27.4 to 29.0) µs with one write per batch, and 11.5 (11.3 to 12.7) against
13.4 (12.1 to 13.4) µs with 16, on a busy machine and with the earlier write buffer.

## The summary, measured

A prototype (21f22e4, `BenchmarkRangeSummary`) changes 10,000 of a million records of 300 bytes, one per batch, and finds them again in a reopened store. Half of the scattered changes are deletions.
Range boundaries follow from the key's number, which favors the summary: a real one must look them up and split them. The three runs agree within 1.1 points.

| Share of the shard read | Change index | Summary per 26 records | Per 256 |
| --- | --- | --- | --- |
| Appended | 1.1% | 1.0% | 1.0% |
| Scattered, just flushed | 1.2% | 43% | 97% |
| Scattered, compacted into the lowest level | 13% | 42% | 96% |
| Bytes per appending batch | 374 | 357 | 357 |

The time per write, 5 to 10 µs on a busy machine, did not tell them apart. I expected 23% from the finer summary, but a range straddles two blocks. Both summaries miss
the target of a quarter, and save only 17 bytes per write, so the index stays.

## Migration

Moving every tombstone before serving would scan 1.9 TB, half an hour or more with the whole cluster down. Instead a tombstone stays valid among
the records. Opening a store marks each shard, with one seek: 1.1 ms each on a cold store of 15 GB, so about 7 s for 6,300 shards. The sweeper later
moves the tombstones of shards that have any, at 128 MiB/s. Changes from before the upgrade are not listed, so a copy's first return scans once.
Tests crash before every write of the first step, and after every batch of the second.
