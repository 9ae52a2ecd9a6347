# CPU time per operation

**Goal.** Per core: 4 times etcd's linearizable GETs, 2 times Kvrocks's pipelined GETs, 2 times etcd's replicated SETs.
`benchmarks/peers` measures all of them with one load generator. docs/performance.md has the current figures.

**Measuring.** On a shared machine one binary gave 135 to 192 µs per SET, so nothing could be learned there. The figures
below come from otherwise idle virtual machines. Even on those, a SET costs about 15% more in a 15 s run than in a 10 s
run, so only runs of equal length are compared.

## Reads

A profile of pipelined GETs had 68% in Pebble's `Get`, with all data in its block cache. So a cache of single records now
sits in front of Pebble. It is `fastcache`, which keeps its values outside the garbage-collected heap. The hard part is
ours: a key leaves the cache before its batch commits, and a fill that raced with a commit is discarded.

| CPU µs per operation, 32 idle cores, alternating | `baseline` (3 runs) | with the cache (2 runs) |
| --- | --- | --- |
| GET | 27.4 to 29.6 | 22.3 to 23.7 |
| GET, pipeline of 16 | 7.3 to 9.0 | 3.4 to 3.8 |

A third run of the new version ended with an error while etcd was being measured, and its message was not kept.

Kvrocks needs 5.4 to 6.1 µs, so the pipelined target of half that is missed. What remains is 30% system calls, 23% the
cache lookup (three cache misses), 5% clock readings and 9% finding the shard by name. Go's poller reads once more than
Valkey's event loop does, to get `EAGAIN`. Not tried: an own `epoll` loop, and one lease check for a run of pipelined reads.

## Writes

Each row is one change alone, on an 8-core virtual machine. The first three are single runs (10 s unless marked), the others three
alternating 15 s runs.

| Change | µs per SET, before | after | Kept |
| --- | --- | --- | --- |
| The record cache, which saves the lookup before each write | 185 | 181 | yes, for reads |
| No commit announcement to followers without a lease (4 messages instead of 8 on a busy shard) | 181 | 154 | yes |
| Transparent huge pages for everything | about 184 (15 s) | 167 | no: a machine setting, and etcd gains too |
| A memtable of 96 MiB instead of 32, and later level-0 compaction | 181 to 185 | 195 to 216 | no |
| `SingleDelete` for log entries | 181 to 185 | 177 to 185 | no: within noise, and unsafe for overwritten entries |
| Followers without a lease apply only every 500 ms | 181 to 185 | 174 to 185 | no: within noise |

I expected the larger memtable to let log entries and their deletions cancel before a flush. It lost instead, probably
because each insert into the larger skiplist misses the processor's cache more often.

**The target is missed: 1.0 to 1.25 times etcd over five runs, not 2.** The profile is flat: event loop 40%, apply 22%, flush and
compaction 16%, log writes 11%, garbage collection 5%. Its top entries are plain field loads, that is, cache misses. The
cause is structural. etcd puts the 1,536 writes in flight into one log and one message. Here they are spread over 1,000
Raft groups, so each write or two pays for its own `Ready`, messages and applied state, on memory that has gone cold.

Not tried, and the most promising: a shared append-only log outside Pebble, with applies that skip Pebble's write-ahead
log. By the profile it would save up to a quarter. It changes the stored format, and the order of durability that
staging and old-disk detection rely on.
