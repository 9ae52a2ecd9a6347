# Lists

## Problem

Job queues need lists. Both ends must be fast at 10 million elements, a value can have 1 MiB, and BullMQ and asynq remove jobs from the middle with `LREM`.

## Layout

Only the last option was built; the others were rejected by counting records.

| Option | Push or pop | `LINDEX` | Change in the middle |
| --- | --- | --- | --- |
| One record per consecutive index | 2 writes | 2 lookups | Renumbers up to half of the list, which exceeds the work limit from about 150,000 elements |
| One record per sparse position | 2 writes and a scan | A scan that passes tombstones | 2 writes |
| The `rankTree` of sorted sets | About 6 lookups and 6 writes | About 6 lookups | One path |
| A B+ tree with counts, whose root also holds both ends | 1.12 lookups and 1.12 writes | 5 lookups | One path |

The key's record holds up to 64 elements or 1 KiB of each end, so a short list is one record. A full end moves its inner half to a new leaf, and an empty end takes the nearest leaf.
With small values, one push or pop in 32 therefore rewrites a path, which has 4 nodes below the root at 10 million elements. The time is thus logarithmic in the worst case.
No command scans the store, so the tombstones of a queue cost nothing. Nodes are never merged.

A value above 128 bytes has its own record, which adds one write, and is never rewritten with its neighbors. Its node has its length and hash, so a search reads only probable matches.
A command changes nodes in memory and writes them last, so it fails at the work limit without an effect.

## Cost

`go test ./internal/redis/command -run '^$' -bench BenchmarkList -count 3`, on the in-memory test shard, with values of up to 8 bytes. The host's load was above 200, so only the counts are exact.

| Elements | 1,000 | 1,000,000 | 10,000,000 |
| --- | --- | --- | --- |
| A push and a pop at the other end: lookups, and as many writes | 2.06 | 2.19 | 2.25 |
| Their time | 43 to 56 µs | 35 to 44 µs | 24 to 39 µs |
| `LINDEX` in the middle: lookups | 2 | 4 | 5 |
| Its time | 21 to 24 µs | 23 to 25 µs | 20 to 31 µs |

`LINSERT` and `LREM` cost the search of `LPOS`, and then one path per changed element. A search takes one lookup per 31 small elements: 64 to 69 ms for 500,000, and 132 to 200 ms for a million.
By the charges, it reaches the work limit after about 2 million such elements, or 370,000 of 128 bytes, so it cannot reach the middle of 10 million.
`LTRIM` reads the nodes that it deletes. If it deletes more than 50,000 elements and keeps few, it copies those to a new collection instead, and maintenance deletes the old one.

Every command decodes the whole root, and a push or a pop allocates 10 to 12 KB. Editing the encoded root directly would avoid that without a change of the format. It was not tried.

## Comparison with Valkey 9

I had assumed that an `LTRIM` that deletes nothing aborts a `WATCH`. The differential test showed that it does not, so it now writes nothing.
One result was not copied: Valkey can accept `LSET key 9223372036854775807 value`, apparently because it truncates the index to 32 bits. sunkv reports the index as out of range.
