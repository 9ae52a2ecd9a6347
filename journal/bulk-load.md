# Loading many shards into a small cache

**Problem.** The preload of [real-sizes.md](real-sizes.md) filled 43 shards per node at once, with a cache of 500 MiB. It wrote 12.7 bytes per byte at 10 MB/s, and spent 48% of
its CPU time on lookups of keys that did not exist yet. [ingestion.md](ingestion.md) had met the target of 6 only for 3 GB with a cache of 2 GiB.

**Roofline.** The log takes 2.2 bytes per byte, and each pass through tables 1.1. Memtables of 62 MiB cut 12 GB into 200 sorted runs. Two merges of 14 runs each then
give 5.5 in all, and every narrower merge costs more. So the target needs a deep level 0, whatever else is tuned.

## Bytes written

A model with Pebble alone, at a 32nd or 64th of all sizes, loads 12 GB of half strings and half streams. Its compactions never lag. Tables only:

| Memtable, base level, MiB | Shards at once | 3 sublevels | 8 | 12 | 16 | 24 | 32 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 62, 500 | 43 | 8.9 | 6.4 | | 5.4 | 5.0 | 4.3 |
| 62, 2,000 | 43 | | 8.8 | | 5.7 | | |
| 62, 250 | 43 | | | | 5.9 | | |
| 125, 1,000 | 43 | | 5.3 | | | | |
| 62, 500 | 9 | 6.0 | | | 4.0 | | |
| 256, 2,048, as in production | 43 | 6.2 | | 3.6 | 3.5 | | |

A level multiplier of 4 gave 6.1 instead of 6.4. A larger memtable would take the cache of the filters.

A deep level 0 costs every scan a seek per sublevel, so it lasts only while a node writes over 5 MB/s. Pebble's threshold is fixed when a store opens.
The scheduler of compactions therefore withholds their slots. `BenchmarkBulkLoad` for 6 GB of strings at a 16th of all sizes, log included, one run each:

| Rule during a load | Written |
| --- | --- |
| No compaction below 16 sublevels, and up to three above | 7.4 |
| The same, but each burst continues down to 4 sublevels | 8.1 |
| The first rule with a base level of 3 memtables instead of 8 | 7.7 |
| At most one compaction, which lets level 0 grow without a bound | 5.4 |
| **One compaction per 16 sublevels** | 5.8, 6.0 |

I expected the first rule to match the model. But Pebble used the second and third slot to merge level 0 into itself, which wrote 1.7 bytes per byte.

**The scaled runs were wrong too.** At full size, the same load wrote 8.2. Pebble stops growing a compaction of level 0 at 100 to 500 MiB, which no scaled run reaches. Its tables
overlap in a chain, so I concluded that a compaction spans all keys and takes only a few sublevels. During a load, tables now end at fixed ranges of shard ids, which gave 6.4.

The preload itself now fills only as many shards per node as its window needs. That changes the tool, and gains nothing for other loads. Only the model above measured it.

## Lookups of absent keys

| Option | Verdict |
| --- | --- |
| Filters in the lowest level | 7 GB at 2 TB, and an uncached one reads 500 KB for one lookup. Each lookup would still visit 20 tables. Not built. |
| No lookup | The shard's size, `NX` and the replaced type depend on it. |
| **A filter in memory for each shard with many such lookups** | 0.8 to 1.6 bytes per key, from at most a quarter of the block cache. |

A scan builds the filter once the shard's misses have cost about as much as that scan, and again whenever its keys have doubled. Ten seconds without misses free it.

## Results

`go test ./internal/storage/pebblestore -run '^$' -bench BulkLoad -benchtime 1x -timeout 1h -store-mb N -load-cache-mib C` fills 43 shards of one store with strings.
One run each, with files in memory, on 3 or 4 cores of a busy machine. The last two rows shared their cores.

| GB, cache in MiB | Version | Written per byte | Read per byte | CPU-s per GB | MB/s |
| --- | --- | --- | --- | --- | --- |
| 6, 500 | Before (9411cfd) | 10.6 | 28.3 | 146 | 11 |
| 6, 500 | Filters (2773310) and the first rule | 8.6 | 7.0 | 75 | 26 |
| 6, 500 | One compaction per 16 sublevels (c53c914) | 8.2 | 6.8 | 74 | 31 |
| 6, 500 | Fixed ranges, for which the benchmark got random shard ids (e40890b) | 6.4 | 4.9 | 59 | 38 |
| 12, 500 | e40890b | **7.6** | 6.4 | 65 | 31 |
| 12, 2,048 | e40890b | 5.8 | 3.8 | 56 | 30 |

So production's cache meets the target at 12 GB, and the small one misses it. A store of 2 TB has two more levels, each of which adds one to two bytes per byte; that was not measured.
False positives of the filters and lookups before they exist still take 12% of the CPU time, and their scans 8%.

On 8 cores of an idle machine with files on disk, 1.5 GB took 32 to 37 s in three runs of e40890b, compactions included, with 29 to 36 CPU-s per GB and 5.4 to 5.6 bytes written per byte.
The three alternating runs of ab3cb01 were each stopped unfinished after about 58 s.
