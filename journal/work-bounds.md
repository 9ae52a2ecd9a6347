# Bounding the work of a request

**Problem.** A block of one `SET` and 1,000 `HGETALL`s of a hash with 200 live and a million deleted fields was valid. It passed
a billion tombstones on the node's one apply worker. Every shard of three nodes stopped, the watchdog took that for a stalled disk,
and each restart applied the entry again. The limit of 64 MiB counted only the bytes of live records.

Reading every handler showed more of the same kind:

| Input | Why the old limit missed it |
| --- | --- |
| `DEL`, `MSET`, `HSET`, `HDEL` or `XDEL` of 65,000 records of 1 MiB | The limit was checked between commands, and the values stay in memory until the entry ends. |
| An exact trim of half of a long stream | The same |
| 10,000 times `INCRBYFLOAT f 1e-4900`, or a `MATCH` pattern that backtracks | About 5 ms and 2 ms each, on a few bytes |
| 10,000 pipelined `SETRANGE k 1000000 x` | A task was bounded by its payloads, so its batch could reach 10 GB. |

## Tombstones cannot count in a result

Each replica removes tombstones at its own time. A limit that counted them would fail a command on one replica and apply it on another.

| Option | Verdict |
| --- | --- |
| Store a count of deletions in each collection, and charge it per scan | Deterministic, but a hash with a long history would fail for ever. |
| Rewrite a collection under a new id once most of it is deleted | Does nothing for `SCAN` or timers, and a rewritten collection must be copied to other regions again. |
| A time limit | Not deterministic. |
| **Keep what a request has scanned, so that it passes a dead range at most five times** | Chosen. It changes no result, so it also protects entries that the released version logged. |
| **Move tombstones out of the scanned range, and compact where scans skip many** | Chosen too, in the store. That makes the first pass follow live data. |

The first four scans bypass the cache, so ordinary commands allocate nothing for it. A property test compares it with the store.

## A charge per operation

The 64 MiB now include charges for lookups, scanned records, pattern steps and float exponents. They were chosen so that the largest
commands on small records still succeed. `BenchmarkBlockAtTheWorkLimit`, on an in-memory shard and a busy machine, one run:
55 ms for scans, 153 ms for lookups, 488 ms for patterns and 592 ms for floats.

A command must fail before its first write. An undo log would cost every write a copy of the old value. Instead, a command with more
than 64 keys reads them once beforehand. An approximate trim deletes fewer entries; failing would stop a stream of large entries for ever.

Payloads of the released version lack a header bit, and pay only for record bytes, as they did there.

## One shard must not delay the others

| Option | Verdict |
| --- | --- |
| A worker per hash of the shard id | A slow shard still stops its share of the others. |
| One job per task, on a pool | Every small write pays for a batch and a hand-over. |
| Move the rest of a batch to another worker after a timeout | The tasks before the slow one share its uncommitted batch. |
| **Classify the payload: short tasks share one worker, and each long one takes one of 16** | Chosen |

With the cache and these workers, and tombstones still in the scanned range, another shard's write took 6 ms during the block. The two were not measured apart.

**My mistake:** long tasks first reported nothing to the stall detection, since a slow entry is slow on every replica. The simulator found a
leader whose disk stalled during one, and which kept its shard for ever. Now each read of a long task counts as progress, and a leader without
any steps down, for that shard only. Such a task never stops the node: `sunkv_longest_apply_seconds` shows it.

Reads that need a worker have the same problem. A shard now uses at most four of them, in turns of 5 ms.

**Not solved:** 16 shards that all run the most expensive blocks delay other shards' long tasks by up to one such block. Their short writes are not affected.
