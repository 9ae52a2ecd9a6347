# Passes, streams and finding the changes

**Problem.** A copy must resume at any source after any crash, cost only the changes when yesterday's copy exists, and
finish a reactive move in about one round trip, on links from 7 Mbit/s to 10 Gbit/s.

## One request per chunk, or a stream

A request per chunk is the simplest, and was rejected by arithmetic. A chunk must be a few milliseconds of a slow link
(fragments of 32 KiB raise write p99 from 64 to 150 ms: link-budget.md). At 4 KB a chunk and 250 ms a round trip, a 300 KB
shard would take 19 s. So a pull opens a stream and grants credit in bytes, and the source cuts chunks into fragments. A
309 KB shard now takes under 550 ms at 8 Mbit/s and 100 ms. Fragments also split a record of 3 MB, which would otherwise
hold such a link for 3 s and expire every lease across it.

Correctness does not rest on the stream. Each chunk names its range, base and index, and the receiver compares them with
its stored cursor.

## Sources never go backward

The cursor could allow any source and require only the last pass to be at the highest index. Requiring it of every chunk
costs a wait of at most 200 ms at a lagging source, and makes a pass exact if and only if its first and last index agree.
There is then no special kind of final pass: every stream holds a snapshot, renews it after 30 s, and a pass that ends
sooner is exact.

## Stripes

On one seed of `standard`, two thirds of the remote arrival reads belonged to one shard of 4.8 MB. Its unannounced users waited 7.6 s, of which about
6 s were the copy, on one link while two were idle. A rough model of such spikes (20,000 draws) had 3.2% of seeds miss the headline with one link, and 1.1% with three.

| option | outcome |
| --- | --- |
| A stored cursor for each range | Not built. It changes the stored format and every recovery path, for copies that take seconds. |
| Relay one source's fragments through other regions | Not built. The first hop has no budget. |
| Add the learner before the copy is ready | Not built. It saves about 0.3 s, whatever the size. |
| Ranges by byte offset, held in memory and written in order through the one cursor | Chosen. |

The receiver knows no keys, so it asks each source to skip a number of bytes. Sources differ by a few writes, so stripes overlap by 16 KiB, and the receiver trims
them. A gap fails the cursor's usual check, and the copy goes on from one source. The only rule that changed is the one above: a first pass accepts an older chunk,
and its base is the lowest index. A test fails if either the lowest or the highest index is not kept; the property test alone missed the latter.

In virtual time, on links of 1 MB/s and 100 ms (`TestUrgentCopyUsesEveryLink`):

| shard | one source | three | extra bytes |
| --- | --- | --- | --- |
| 0.8 MB | 1.08 s | 0.44 s | 4.0% |
| 5 MB | 6.34 s | 2.27 s | 0.6% |
| 20 MB, in three rounds | 24.7 s | 8.5 s | 0.4% |

The property test passed 2,000 schedules that start with stripes. On fast links a round of 8 MiB is shorter than a round trip, so stripes are not used there.

## Skipping unchanged blocks: tried, wrong, removed

A Pebble block property held the range of Raft indexes in each block, read from the values. It was committed with tests that
used only the memory engine. The first model test on Pebble failed at once: from table format 3 on, Pebble passes nil values to
collectors, so every block had an empty range and **every flushed change was skipped**. It was on the main branch for six minutes, and
a demo run in that time lost two stream entries, which fits this bug. There is now a test of a pass over Pebble tables.

The filter does work with Pebble's oldest supported format. One compacted shard of 1,000,000 records of 300 bytes, busy machine, one run:

| Changed records, evenly spread | Full scan | Filter, old format |
| --- | --- | --- |
| 1 | 251 ms | 0.29 ms |
| 1,000 | 272 ms | 8.8 ms |
| 10,000 (a day's changes) | 218 ms | 71 ms |

Not adopted: that format predates Pebble's check that tells a corrupt log from a torn end, and is the first that a Pebble
upgrade would drop. The filter also exposes overwritten versions, so each hit needs a second lookup. A property on sequence
numbers would work in any format, but compaction zeroes them, and it needs a map from Raft index to sequence number at the one
source that served the previous pass. It was not built. An index by (shard, Raft index) was not built either; an earlier
measurement put its cost at 44% more processor time for every write.

So a pass scans, at 264 ms per 300 MB, and not at all if the source is at the base index. A chunk ends after 16 MiB of scanning even if it is
empty, so a stream over a large shard keeps moving and holds a worker for about 15 ms. The cost is the final pass of a large shard under writes.

## Order

Forecast copies go by deadline. When they do not fit, the copy with the fewest reads per byte is deferred, as in the
Moore-Hodgson rule. With 60 copies and room for 30, the predicted number of late ones is within 2 of the real one.

Two mistakes showed in a fault scenario. Repairs kept the key of their first request, when demand was not known yet. And each urgent copy
waited for its best link, ignoring the others that waited for it: 27 MB took 18.7 s on three links of 1 MB/s with round trips of 20, 500 and 500 ms.
Counting those bytes brings it under 12 s.

With the same 18 MB wave in virtual time, one source takes 20.8 s and three sources 7.0 s (`TestWaveUsesEveryLink`). That is what
pulling from several links gains alone.

## Testing

The property test ran 9,000 schedules of writes, deletions, sweeps, crashes, partitions and message faults. Its default of
100 caught each of these mutations: the base set to the last index of a pass (after 1 schedule), a sweep that does not raise the
horizon (30), a full spool that does not replace the old records (43), and a copy that does not inherit its source's horizon (66).
It missed serving from a replica in the middle of a merge; a scripted test checks that refusal.
