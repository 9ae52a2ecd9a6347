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

That left 1.0 to 1.25 times etcd over five runs. The profile was flat: event loop 40%, apply 22%, flush and compaction 16%,
log writes 11%, garbage collection 5%. Its top entries were plain field loads, that is, cache misses. etcd puts the 1,536
writes in flight into one log and one message. Here they are spread over 1,000 Raft groups, so each write or two pays for its
own `Ready`, messages and applied state, on memory that has gone cold.

## Keeping short-lived keys out of Pebble

Each replica made about 3.5 skiplist inserts per write: the entry, its deletion, the record and a share of the applied
state. Most of these keys are deleted or overwritten within a second.

| Option | Verdict |
| --- | --- |
| A log file of our own, with Pebble's write-ahead log off | The fewest bytes. But staging and old-disk detection need one order of durability for all writes, and recycling, torn tails, missing files and full disks would all be ours. Not built. |
| Pebble's `LogData` | One order, and nothing in the memtable. But Pebble deletes a log when it flushes, and does not return these records at a restart. Not built. |
| Applying without a write-ahead log | Saves one copy of each record, and changes what a crash keeps, so the simulator would need another model. Not built. |
| A whole batch as the value of one Pebble key, a hash table for reads, and a later checkpoint | Chosen (`internal/storage/buffer.go`). The contract of `Engine` and all handling of files stay as they were. |

Its price: the batches pass through the memtable, and those that are live at a flush reach a table once.

What the design needed:

- **`Batch.Insert`.** Without knowing that a key was absent, a checkpoint must write a tombstone for each truncated entry. The
  simulator's engine panics if an inserted key exists. A replay treats inserts as puts, since an interrupted checkpoint may
  have stored them.
- **A direct path.** Bulk copies and batches of under 16 puts gain nothing, so they go straight to Pebble unless they touch a
  buffered key. A node under a low load therefore writes what it wrote before.
- **Scans without a snapshot.** A scan notes an epoch, and repeats on a snapshot if a checkpoint or a direct batch began before
  Pebble had fixed its view. Keys are sorted per shard, and only when that shard is scanned.
- **A bound on snapshots.** A snapshot keeps the tables of its time in memory, for minutes in staging. From six such tables on, nothing is buffered.

The tests crash Pebble's in-memory file system at random writes and syncs, also during checkpoints and replays, and expect a
prefix of the batches. Each of these removals fails a test: the sync, either change of the epoch, the overlap check, the replay
rule, the bound on snapshots, and the cancelling of deleted inserts.

The default load of the fault suite rarely fills a batch, so it also ran with every batch buffered. The first such run failed, at a load
average of 300 on 14 cores, with heartbeats up to 0.9 s late. The failed check was not recorded. The same seed passed when fewer tests
ran at once, and so did three more seeds of kills, pauses, rollbacks and wipes at 1,000 requests a second.

Not measured: on a slow disk, the next sync of the log waits for a checkpoint's bytes, up to 2 s worth of records, all at once.

## Result

`peers -works SET-16 -duration 5s`, alternating, on a 32-vCPU KVM guest whose other cores were busy. CPU µs per SET:

| Series | before (8a5037f) | after | etcd 3.7 | etcd / before | etcd / after |
| --- | --- | --- | --- | --- | --- |
| after = 22bbc9e | 173, 189, 175 | 111, 122, 111 | 155, 152, 152 | 0.87 | 1.36 |
| after = afdae20 | 226, 201, 209 | 136, 166, 144 | 194, 187, 203 | 0.93 | 1.35 |

**A SET costs about a third less, and the target of 2 is missed in these runs.** The ratios are of medians. Throughput rose from
25,200 to 37,200 and from 21,100 to 28,800 SETs a second. The old code needed 110 µs and reached 1.2 times etcd on an idle machine, so
contention for memory hurts sunkv more than etcd. docs/performance.md has the current comparison. A run of 5 s includes few
compactions, and afdae20 also defers them while all cores are busy.

## Each change

**These are indications, not measurements.** Other work shared the processor's last-level cache, and one binary varied by 30% between
runs. A pair is two clusters that ran at once on the same six cores, so that both met the same noise. A share is from a profile.

| Change | Evidence | Kept |
| --- | --- | --- |
| The write buffer | 194 to 151 µs, one run each | yes |
| Two keys of a batch in one stripe of the record cache are both cached; reused outputs and messages, no copy of payloads, results indexed on demand, a summary of the configuration | together 151 to 116 µs, one run each | yes |
| A busy log is truncated with its appends, from 4 entries instead of 16 | 116 to 126 µs, one run each: not resolved | yes: with 16, an estimated 45% of the entries outlive a checkpoint |
| Level 0 is compacted from 3 sublevels instead of 1 | pairs: 10% and 4% less | yes |
| Memtables of 64 MiB, checkpoints at 32 MiB | pairs: 10% more and 18% less. Share of flush, compaction and checkpoint: 12.6% to 7.9% | yes |
| An own hash table in the buffer, which preloads 32 slots at once | pairs: 6% and 11% less. Share of its inserts: 6% to 2% | yes |
| Preloading the replicas of a batch before each is handled | pairs: 3% and 6% less | yes |
| Holding proposals | pairs, with a fixed 16 ms: 6% and 9% less | yes, bounded as below; that form was not measured alone |
| Preloading the apply tasks | share of apply: 12.9% to 11.9% | no |
| `MADV_COLLAPSE` on the heap after each collection | pairs: 1%, 1% and 6% less, and 18% more | no: not resolved, and it makes released memory resident |
| Profile-guided optimization | pairs: 6% and 1% less | no: the first build takes 3 minutes of CPU, and shares no cache with the tests |

I expected the buffer alone to remove most compaction. Its share stayed at 10%: the batches fill the memtable as fast as before,
and Pebble's `L0CompactionThreshold` of 2 means one sublevel, so every flush rewrote the whole next level.

**Holding proposals** trades latency for fewer rounds of Raft. A fixed interval would slow every write, and would cap clients that
await their replies. So a hold begins only after a flush with 64 proposals, lasts at most 10 ms, and ends as soon as the held bytes
reach those in replication. A node stays in this mode only from 6,400 writes a second.

## A failure of the fault suite with every batch buffered

`test/faults` failed once with every batch forced through the buffer, at a load average of 300, and its output was lost. Repeating that with 14 clusters on 4 shared
cores failed too, and only by progress timeouts: no write for 5 minutes, and no reply from the admin API. Half of the clusters were then killed. Within a minute of getting 14 cores
the others had ended, and the three tests that reached their history check had no violation in 198,000 operations. On a machine with cores to spare, the forced buffer passes.

## What remains

The event loop is now 58%, apply 12%, and checkpoints, flushes and compaction 8%. A third of the loop is the Raft library, which
allocates about ten messages per round and has no call that handles several groups. Removing that takes a fork, or a
path of our own for appends in a stable term. Smaller, and not tried: the payload is still copied at each network hop, and sent messages are not reused.
