# A cache of each stream's newest entries

**Problem.** `XREVRANGE COUNT 10` took 3.6 times Valkey's CPU time. It bypassed the record cache, opened a Pebble iterator, and allocated 11 objects.

**Roofline.** The system calls of a reply of 3.4 KB, two lookups and one copy: about Valkey's time.

| Option | Verdict |
| --- | --- |
| The encoded reply, validated by the stream's metadata | A prototype took 0.43 times the CPU time. But each `XADD` causes a miss, which is every tenth read, and a fill can race with a trim. |
| That, extended after an append | Not built. The metadata does not tell every `XDEL` from a trim. |
| Only the ids, and each entry from the record cache | Not built. It needs ten lookups, each with two misses of the processor's cache. |
| **The records from some key to the end of their collection, updated by each commit** | Chosen |

The chosen page follows the record cache's protocol, so it equals Pebble's contents whatever the commands are, and a model test compares the two. Work is counted as before,
and other implementations of `kv.Reader` need no change. It also serves `XREAD`, `XRANGE` to the end, and `HGETALL` of a hash up to 31 KiB.
The costs are the encoding of each reply, and one lookup for each collection that a batch changes.

## Gains

`benchmarks/reads`, on a busy machine, median of three rounds beside Valkey. The page cache is the only change of the read path between the columns.

| CPU µs per request, and Valkey's | 3fe0432 | With pages |
| --- | --- | --- |
| `XREVRANGE` | 108.5 (29.9) | 32.1 (20.4) |
| In pipelines of 16 | 53.4 (14.5) | 11.0 (12.4) |

`BenchmarkScanOfTenRecords` takes 10.2 µs without a page and 0.3 µs with one. Ascending, that is 13.3 and 1.0 µs. The cost of updating a page was not measured alone.

## Admission

The cache evicts its oldest entry, so with data of ten times its size, records that are read once displaced the busy ones. With Zipf reads of 65 times the cache:

| Policy | Share of hits |
| --- | --- |
| Every miss is admitted. | 34.3% |
| **A full cache admits a record at its second miss.** The first leaves only a tag in the index. | 46.2% |
| That, and a hit moves an old entry to the head of the ring | 46.6% |

I expected more of the last row, and dropped it. An evicted record keeps its tag, so it already returns after one miss. The gain of admission on a whole node was within the noise.

**Admission first broke writes from disk.** Workers [read ahead](uncached-writes.md) for a write by one miss, which now cached nothing. At the peak of `Mix/disk`, 665 to 22,057 requests
failed in each of six runs. Reads of a batch are therefore always admitted.
