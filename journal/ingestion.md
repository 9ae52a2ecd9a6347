# Copies as tables, and options for 1.9 TB

**Problem.** A cold copy went through the log, a memtable and every level: it was written 3 to 4.5 times. Deleting one emptied every
shard's record cache. The options had been chosen for 1 GB.

**Roofline.** A record of 300 bytes takes 330 to 355 bytes in a table, so a copy writes at least 1.10 to 1.18 times its values.
The virtual disks took 280 MB/s from one writer with a sync, and about 550 MB/s from several.

## Ingestion

A first pass streams into tables of 32 MiB, which Pebble links into its lowest free level, splitting the table around them.

- **The cursor is ingested with the records,** in a table of its own. In a later batch, a crash could keep records that no cursor covers,
  and a key that was deleted meanwhile would survive the resumed pass.
- **Slow links do not ingest.** The first version did, and `TestCopyResumesAfterFailure` fetched 43% of a 10 MB shard twice at 1 MB/s.
  At 400 Mbit/s, killing the target of a 1 GB copy now costs 1.024 link bytes per byte instead of 1.011.
- **Excision** is a range deletion, which Pebble's delete-only compactions cut out of the tables. `DB.Excise` was rejected: it also removes
  the keys from open snapshots, so a backup would silently miss records, and it is not atomic with the deletion of the cursor.
- **The record cache** stores a generation in each entry. A range deletion or an ingestion raises only that of its shard.

| Step, one run each | Result |
| --- | --- |
| Ingestion alone, 3 GB | 122 MB/s, 19.8 CPU-s per GB including 20 idle seconds, 1.10 times written |
| Tables built in parallel, no stripes above 100 MB/s, fewer copies in memory | 325 MB/s, 16.5 CPU-s. These three were not measured apart. |
| Incompressible chunks sent as they are, 1.2 GB, on two machines | 18.2 to 15.8 CPU-s, and 11.6 to 10.0 |
| New tables dropped from the page cache | 15.8 to 13.8 CPU-s, but 10.0 to 11.8. Never committed. |

`BenchmarkStorage` with `--cache-mib 2048`, four nodes on one virtual machine with 8 cores, old and new alternately. Ranges of all runs:

| 3 GB in 10 shards | Streams, 0cdcc34 (4 runs) | Streams, new (4) | Strings, 0cdcc34 (1) | Strings, new (2) |
| --- | --- | --- | --- | --- |
| Copy, MB/s | 95 to 110 | 239 to 267 | 139 | 296 to 339 |
| Copy, CPU-s per GB on all nodes | 42 to 52 | 21 to 22 | 30 | 14 to 15 |
| Copy, bytes written per byte | 3.6 to 4.5 | 1.10 | 4.0 | 1.18 to 1.19 |
| Load, bytes written per byte | 12.6 to 13.1 | 5.2 to 5.4 | 14.0 | 5.2 to 5.6 |

**Missed.** 12 CPU-s per GB was reached only on a quiet host at 1.2 GB. One shard of 3 GB copies at 110 MB/s (61 before), since one worker reads it
and one builds its tables. In a profile of such a copy, 39% of the source's time allocates blocks for the cache, which a Pebble iterator cannot
bypass, and 69% of the target's is system calls and memory copies. The next step is to send table blocks as they are.

## Bytes written per byte loaded

Tables only, for 3 GB of strings in a model at a sixteenth of all sizes. The log adds about 2.3.

| Memtable, MiB | Sublevels before a compaction | Base level, MiB | Written |
| --- | --- | --- | --- |
| 64 | 3 | 256 | 6.3 (before) |
| 64, with values in blob files | 3 | 256 | 4.2 |
| 64 | 8 | 1,024 | 4.4 |
| 128 | 3 | 256 | 4.5 |
| 256 | 3 | 256 | 3.6 |
| 256 | 3 | 2,048 | 3.0 (chosen) |
| 256 | 4 | 2,048 | 2.4 |

Each sublevel costs every scan a seek. Blob files would scatter a channel's last ten messages, and Pebble offers no way to purge one. A memtable is an
eighth of the cache, so a node with a cache of 1 GiB writes 7.1 to 7.5 in all, and misses the target of 6.

## Reads

At 1.9 TB, the filters above the lowest level take 0.7 GB, and the index about 7 GB. So the default cache is an eighth of the memory, the lowest
level has no filter, which Pebble never read, and index blocks shrank from 128 to 8 KiB. `BenchmarkUncachedGet` has the same ratio of cache to store:

| Data block, index block, KiB | 8, 128 | 8, 16 | 8, 8 | 8, 4 | 4, 4 |
| --- | --- | --- | --- | --- | --- |
| KB read per Get at 3 GB | 23.6 | 10.7 | 9.6 | 9.1 | 5.6 |

The chosen sizes read 9.5 KB at 15 GB, and 20.8 KB at 300 MB. Blocks of 4 KiB needed a fifth more read calls.

**A cold arrival** needs no preloading on these disks. For a minute of 5,000 uniform reads a second over 3 GB that no cache of the machine held,
p99 was 1.6 to 5.2 ms in eight runs. The host may cache the virtual disk, and a disk with fewer than about 7,000 reads a second would not keep up.

## One large shard

Three causes, found on 4 busy cores with one shard of 1.2 GB:

- **Stripes on a link of unknown capacity.** The choice compared only the first 8 MiB with one source. Rounds of stripes then left the links idle so often that their estimates stopped at 37 MB/s, and the copy at
  55 MB/s, while the sources read 1.1 further bytes per byte to skip to their parts. The choice now covers the whole copy (15cb14a). In virtual time, 75 MB at 250 ms and 400 Mbit/s had taken 2.8 s in stripes and 2.3 s without.
- **The target waited for the page cache's writeback** every 512 KiB. It now writes one buffer of 1 MiB directly while it fills the next (fe7201b).
- **Allocation.** Each fragment and each send queue was a new buffer (aed9585), and the receiver used its pool only for a connection's first frame.

The profile is now flat. Memory copies take 12% of the CPU time, in ten places, and the source's one reader is the busiest task. Sending table blocks as they are remains unbuilt.

**A full spool** is ingested too, and so is its merge into the records (be2e913). That was tested, and not timed.

One shard of 1.2 GB of streams, copied after a restart of all nodes over a link of known capacity, on 8 cores of an idle machine, alternately:

| | ab3cb01 | e40890b, which has other changes too |
| --- | --- | --- |
| MB/s | 240, 321, 319 | 302, 274, 278 |
| CPU-s per GB on all nodes | 12.0, 9.0, 9.2 | 7.9, 9.0, 8.9 |
| On the target | 6.4, 4.8, 4.8 | 3.8, 4.3, 4.3 |

I expected more. The target's CPU time fell by a tenth, and the rate did not rise: its median is 13% lower, within the old range. This machine nearly met both targets before,
so the misses above may mostly reflect slower machines, on which the new code was not measured.
