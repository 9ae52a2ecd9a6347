# CPU time per write

**Goal.** Twice the replicated SETs per core of etcd, measured by `benchmarks/peers`.

## First attempts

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
