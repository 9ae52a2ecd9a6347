# Importing from Valkey

**Problem.** No standard tool could move data in: `MIGRATE` and `valkey-cli --cluster import` need `RESTORE`, and replication needs `SYNC`. A copier written against the client port
could not set a stream's last id, and gave every shard the copier's region as its home.

## How to read

These were compared by reasoning; only the last was built.

| Option | Verdict |
| --- | --- |
| `PSYNC`: an RDB file, and then the command stream | It gives a snapshot and needs no pause. But the RDB format changes with each release, and the stream has commands that sunkv lacks or that span shards. It cannot resume within the snapshot. |
| `DUMP` of each key | It is atomic per key, but has the same format problem. |
| Ordinary reads | They work with a read-only user and any version. The cost is that a source with writers gives no snapshot. |

Each small key is read in one `MULTI`. Large hashes and sets are scanned, which returns every unchanged element. Pages of a list have no such guarantee, since one pop shifts
all indexes, so a list is read whole. `XINFO STREAM FULL` returns all groups with the last id atomically, and the entries up to that id never change.

The check before the first write is the copy with its commands discarded, so the two cannot disagree about a limit. It costs a second read of the source.

## How to write

`SCAN` returns keys in random order, so with many shards a page would give one commit per key. The import instead lists all names first, and cuts each shard's sorted names into ranges of
about one block. A range is also the unit of the checkpoint, which therefore survives a restart of the source, as a `SCAN` cursor would not.
Blocks go through the Go client, whose `ONCE` makes the retry of `RPUSH` safe.

A pending id whose entry was trimmed gets a placeholder entry, because `XCLAIM` needs one. `XDEL` removes it, and the new `XSETID` restores the stream's counters.

## Measurements

`benchmarks/import/run.sh` against `sunkv dev` with its delays. The importer is in tokyo and the home is frankfurt, the most distant pair, so a write takes about 0.4 s. Times include the listing,
the check and the creation of shards. The importer had 3 cores of a host with a load average of 100 to 130 on 32 cores, so the larger times are pessimistic. The two versions alternated, three times.

| Data set | First version, s | Now, s |
| --- | --- | --- |
| 10 keys | | 1.4, 1.6, 1.4 |
| 200 workspaces with 20,400 keys, 13 MiB | | 3.1, 4.4, 3.2 |
| 3,000 shards of 5 keys | 15.3, 14.9, 16.6 | 6.9, 6.4, 6.3 |
| 2,000 values of 50 kB in one shard | | 5.0, 7.4, 5.3 |
| A hash of 500,000 fields | | 7.9, 12.9, 8.0 |
| A list of 500,000 elements | 22.8, 29.6, 22.8 | 5.1, 9.0, 5.8 |
| A stream of 500,000 entries | 44.5, 51.5, 43.5 | 10.1, 10.7, 10.0 |
| 1 million strings of 100 bytes in 10 shards | | 26.0, 25.0, 25.3 |

- **Ordered blocks.** The first version sent the blocks of a list or a stream one at a time, and was bound by round trips. Now 8 are in flight, spread over one commit's latency.
  Each has a `REQUIRE` on a counter, so one that overtakes its predecessor changes nothing and is sent again. Larger blocks would not help a stream, which is limited to 10,000 commands per block.
- **Many shards.** The first version ran 256 ranges at once, each of which waited for a creation and then for a write. Now 1,024 run, with at most 512 creations, so that the admin port keeps connections for probes.
  A limit of 256 creations took 11.1, 14.2 and 11.6 s in the alternating runs, and 512 was timed afterwards. Each creation still takes its own round trips.
- **Many small keys** cost the importer about 23 µs of CPU each, and 12 commands at the source. The listing and the check take 10 of the 26 s. This was not profiled.

An import of 660,000 elements was killed with `SIGKILL` and resumed, and the home region was killed for 10 s during the second run. The result equaled the source, and had no temporary key.
