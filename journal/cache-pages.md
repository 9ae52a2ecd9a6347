# The memory layout of a leased cache

## Problem

Connections read a cache while the event loop changes it. A read of several records needs one log index, and must not wait for the loop. A node can hold gigabytes of
records, and long garbage collections raise the latency of all reads.

## Options

| option | outcome |
| --- | --- |
| Sorted slices of records and of intervals, as in the design's model | Not built. An insertion moves half of the cache, and eviction must keep two structures consistent. |
| A tree with one item per record | Not built. A gigabyte of 300-byte records is 3 million objects to mark. |
| Memory outside the heap, behind a lock | Not built. A long scan would block the loop, or pages would need reference counts. |
| Immutable pages without pointers, in a copy-on-write B-tree | Chosen. |

Each entry of a page describes one key and the gap after it. Records, coverage, fills and effects therefore have one format and one merge function, and an eviction cannot
remove a record without its coverage.

A change copies its page, which favors small pages, and the collector visits each page, which favors large ones. So fills create pages of 28 KiB, and each small change halves its page,
down to 2 KiB. Only the written parts of a shard end up in small pages.

## Measurements

`go test ./internal/replication/recordcache -bench Cache`, once, on 4 idle cores of an AMD EPYC, with records of 300 bytes and uniformly random keys:

| operation | 3 MB cached | 1 GB cached |
| --- | --- | --- |
| Lookup, without allocation | 0.43 µs | 2.0 µs |
| Scan of 30 records, without allocation | 1.2 µs | 4.5 µs |
| Apply one put | 7 µs | 19 µs |
| Build and install a fill of 128 KiB | 0.33 ms | 0.25 ms |
| A whole concurrent collection | 0.5 ms | 5 ms |
| The same after over 60,000 random puts | 0.7 ms | 18 ms |

Small pages are merged again only when a fill spans them. A gigabyte whose every page is written would have 14 times as many.

## Mistakes

- The first version bounded the pages that effects copy, but not those of fills. By calculation, a fill of 1,500 scattered keys took 28 ms. One budget now covers a whole update.
- A record that a prefill left out of a scan was at first encoded as absent. The replay of workloads compares every hit with the replica, and found that before it was committed. It is now the mutant `fill_covers_omitted_record`.
