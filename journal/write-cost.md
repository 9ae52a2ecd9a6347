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

## Result of the write buffer

`peers -works SET-16 -duration 5s`, alternating, on a 32-vCPU KVM guest whose other cores were busy. CPU µs per SET:

| Series | before (8a5037f) | after | etcd 3.7 | etcd / before | etcd / after |
| --- | --- | --- | --- | --- | --- |
| after = 22bbc9e | 173, 189, 175 | 111, 122, 111 | 155, 152, 152 | 0.87 | 1.36 |
| after = afdae20 | 226, 201, 209 | 136, 166, 144 | 194, 187, 203 | 0.93 | 1.35 |

**A SET costs about a third less, and the target of 2 is missed in these runs.** The ratios are of medians. Throughput rose from
25,200 to 37,200 and from 21,100 to 28,800 SETs a second. The old code needed 110 µs and reached 1.2 times etcd on an idle machine, so
contention for memory hurts sunkv more than etcd. [first-release-results.md](first-release-results.md) has the later comparison. A run of 5 s includes few
compactions, and afdae20 also defers them while all cores are busy.

## Each change beside the write buffer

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

## Fewer rounds, and fewer cache misses in each

The event loop was now half of the profile, apply 12%, and checkpoints, flushes and compaction 13% with their file writes. A SET
allocated about 160 objects and 18 KB. These virtual machines get little from the last-level cache: a chain of pointers through
4 MB took 140 to 220 ns a step, also on an idle one. They have no hardware counters.

**Measuring.** One binary varied by 25% between runs. So several clusters ran on the same six cores, and their load generators took
turns of under a second. Four clusters of one binary then gave 134 to 142 µs. A difference under 5% is not resolved.

| Change | µs per SET in turns, before and after | Kept |
| --- | --- | --- |
| The Raft library gets an input that can cause no output with its next call: 4 calls a round instead of 11. Messages are reused, and received entries share their frame (e97419a) | 153 to 150, 142 to 140, 134 to 131: not resolved. A third less allocation | yes: the next row needs it |
| Events are handled 16 at a time, from decoding to encoding, after `cpucache` has loaded their memory (735f254) | with the row above, 128 to 126 and 135 to 126 | yes |
| That loading alone | 125 to 126, and with the longer hold 112 to 107 | yes |
| A saturated leader holds proposals until all its clients have written (0a2acd8) | 126 to 103 with a fixed 40 ms. The adaptive form: 107 against 108 | yes |
| The replica finds committed entries without the library's messages, and reuses received ones (04a1118) | 128 to 115 | yes |
| One checkpoint per memtable, followed by a flush (330a13c) | 115 to 112. Share of checkpoints, flushes and compaction: 14.3% to 9.5% | yes |
| A hold of 40 ms that still ends when nothing is in replication | 130 to 129, and 143 if only that ends it | no |
| `MADV_HUGEPAGE` on the heap | 130 to 139, 140 to 141, 126 to 124, 103 to 107 | no |
| `GOMAXPROCS=1`; one core; the loop pinned to a core | 140 to 144, 141 and 136 | no |

`peers -works SET-16 -duration 15s`, in the order of the columns, on 8 cores of a busy 32-vCPU guest:

| | after (8163015) | etcd 3.7 | before (45772de) | after | etcd 3.7 |
| --- | --- | --- | --- | --- | --- |
| CPU µs per SET | 95.4 | 224.7 | 145.3 | 95.9 | 225.5 |
| SETs a second | 39,600 | 18,800 | 29,300 | 40,100 | 19,400 |

**That is 2.35 times etcd's work per core, from 1.55.** The commits between those two include other work. [first-release-results.md](first-release-results.md) has the later comparison.

- **I expected fewer allocations and calls to gain 10%.** The misses only moved: a deferred message and an object from a free list are as
  cold as new memory, unless they are reused within microseconds. Hence the chunks.
- **Overlapped misses still cost an estimated 30 ns each.** Loading takes 15% of the profile, and saves little more.
- **A longer hold first gained nothing.** Clients that await their replies formed two groups of 256 that took turns, whatever
  the timeout. Waiting for the next writes of the group that was just answered merges them: by calculation 0.40 rounds per write instead of 0.53.
  The limit is 12 times the time that the last batch took to propose, so it grows only while proposing takes over a twelfth of the loop.
  The price is up to 50 ms for each write at such a node.
- **Applying now depends on a rule of ours:** an entry must be durable, and no pending write may replace it. The simulator passed
  without the second condition, so `TestCommittedEntryIsAppliedOnlyOnceItIsDurable` checks both.
- **The simulator's batches are small, and take no time.** It also passed 300 seeds with chunks of 2. The longer hold has only a unit test.

One batch instead of two overlaps less, which could cost throughput when a single node leads all busy shards. SETs a second in that
case, as medians of alternating runs of 1 s:

| Connections × pipeline | Runs | before (45772de) | after (4c234cb) |
| --- | --- | --- | --- |
| 4 × 1 | 3 | 1,225 | 1,214 |
| 1 × 500 | 3, then 6 | 19,500, 15,500 | 17,500, 17,500 |
| 32 × 16 | 6 | 16,100 | 20,200 |
| 96 × 16 | 6 | 25,500 | 34,400 |

## Bulk loads

In `sunkv bench prepare` of 12,518 shards on six nodes, 20.5% of the CPU time was Pebble's `Get`, for keys that are almost all new.
A new stream entry now needs no lookup, and a write of at least an eighth of its shard scans the shard's keys after 8 misses (45772de).
`Get` is now 3.9%, and those scans 2.3%. The two changes were not measured apart. The nodes' CPU time fell from 378 to 246 s, in one run
each; the second had a lighter preload, the other changes above and a quieter machine.

## What remains

- The Raft library, about 15%. Followers could append without it in a stable term, for an estimated 9%, but its checks would then be written twice.
- In a bulk load, compaction, flushes and their file writes take 30%. A fifth of that is compression of incompressible values.
