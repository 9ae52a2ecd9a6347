# The event loop's time per write

**Problem.** On [96 machines](time-at-the-target-rate.md), the event loop was the limit. With many peers and uneven shards, few writes share a message or a sync, and each finds its shard's memory cold.

**Goal.** Half the loop's time per write. **It is missed: the loop takes about 0.7 of its former time at equal rates.** A node holds 160,000 mixed requests a second instead of 120,000.

## Where the time goes

The workload is that of [the baseline](time-at-the-target-rate.md#one-node): one node on 16 of 32 idle AMD EPYC cores leads 3,000 shards. Steps take 3 s. The executables ran in random order, three times each, and no reply failed the check.
*After* is `d0a107b8` with the prefetching below. It includes other work of that time, such as compressed tables and a lock-free clock of the development cluster.

| Requests a second | Loop's busy share: `ddc51136` | after | Slow reads, %: `ddc51136` | after | Write, typical / slowest 1%, ms: `ddc51136` | after | Cores: `ddc51136` | after |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 20,000 | 0.35–0.37 | 0.25–0.29 | 0 | 0 | 73 / 80 | 73 / 76–80 | 1.8 | 1.5–1.7 |
| 80,000 | 0.71–0.74 | 0.48–0.53 | 0.03–0.07 | 0–0.04 | 76–80 / 91–99 | 76 / 87–95 | 3.4–3.5 | 2.9–3.1 |
| 120,000 | 0.88–0.89 | 0.59–0.63 | 0.37–0.97 | 0.02–0.97 | 87 / 103–113 | 76–80 / 91–128 | 4.6 | 3.6–4.1 |
| 160,000 | 0.96–0.99 | 0.70–0.75 | **4.4–24** | 0.09–0.13 | 95–123 / 146–257 | 80 / 95–99 | 5.1–5.7 | 4.7–5.2 |
| 200,000 | 1.0 | 0.82–0.90 | **86–91** | 0.48, **1.6**, **32** | 280–431 / 536–2,052 | 83–95 / 99–333 | 5.6–7.1 | 5.7–7.2 |
| 20,000 writes | 0.94–1.0 | 0.69–0.76 | | | 95–159 / 134–280 | 80–83 / 95–99 | 1.9–2.0 | 1.9–2.0 |
| 30,000 writes | 1.0 | 0.86–0.93 | | | 216–379 / 347–901 | 95–108 / 113–174 | 2.2 | 2.3–2.5 |
| 45,000 writes | 1.0 | 1.0 | | | 513–941 / 726–1,515 | 159–280 / 225–431 | 2.4 | 2.8–2.9 |

In one run of `ddc51136`, 13% of the 45,000 writes failed, and in two up to 1% of the 200,000 requests. None failed afterwards. The typical read took 0.5 to 0.6 ms in each step that held.

| The node's 16 cores at 120,000 requests a second, from `/proc/stat`, % | Computing | System calls and interrupts, including sends | Waiting for the disk | Idle |
| --- | --- | --- | --- | --- |
| `ddc51136` | 17–20 | 10–11 | 1 | 69–71 |
| After | 14–15 | 10 | 1 | 74–75 |

**Why the last were last.** Beyond the held rate, writes queue for the loop, and so do the reads that wait for them, while over half of the cores are idle.

**Limit (an estimate).** A leader must visit a shard four times per write: for the request, the sync, the first acknowledgement and the result. A visit follows a chain of five objects, at [0.2 µs each](led-writes.md). With the router's objects, and 3 µs
to encode and decode, that is about 8 µs. The loop takes 22 µs at 45,000 writes a second, 52 µs at 12,000 (formerly 74), and 130 µs at 2,000 (formerly 180). At low rates each event has its own iteration, with system calls and cold caches.

## Each change

24 nodes, with all load at one of them: writes to about 2,000 shards with Zipf weights. Four such clusters ran at once, on 8 idle cores each, with 3 for that node. Each row includes those above it. The figures are the loop's busy share
in three runs (six for the first row): medians, and ranges for the last column. A cluster's cores and neighbours changed a figure by up to 10%, so **differences under 5% are not resolved**.

| Change | 2,000 writes a second | 9,700 | 19,500 | Kept |
| --- | --- | --- | --- | --- |
| `5c3302d8` | 0.27 | 0.64 | 0.82–0.92 | |
| The fast path | 0.24 | 0.54 | 0.71–0.78 | yes |
| No member, setting, name or log entry is read for a plain write | 0.23 | 0.48 | 0.68–0.72 | yes |
| A redundant response waits for its shard's next wake-up | 0.21 | 0.49 | 0.63–0.72 | yes: it saves up to 1.8 of a leader's 7.1 calls of `Process` per write |
| Timers' deadlines are stored in a 4-ary heap | 0.21 | 0.46 | 0.63–0.67 | yes: from 1.6% of the loop's profile to 0.8% |
| A loop with waiting events leaves its sends to the connections' goroutines | 0.22 | 0.45 | 0.61–0.71 | no |
| A replica's objects are prefetched before its event | 0.22 | 0.46 | 0.59–0.68 | yes |

- **The fixes after `44e360f7`** had added about 15%. Three of them are in the third row, which gains 11%: `hasWorkBacklog` searched the unapplied entries in every `Status`, `RequiresHashesIn` loaded the settings in every `Process`, and
  `findQuorumQueueLimit` walked the members for every proposal. The fourth part of that row, the totals, is older. I did not bisect the commits.
- **Prefetching** had [failed twice](led-writes.md), with plain loads and with the library's objects. It now uses prefetch instructions, on amd64 only. In the runs of the first table, it lowered the busy share at 120,000 requests a second from 0.64–0.68
  to 0.59–0.63. With only writes, the difference was not resolved.
- **I expected the sends to gain 9%,** their share of the profile. With the change they still had 8%, since a flush of a loop that is a third busy rarely finds waiting events. Under more load, batches grow and that share falls: it is 4% at 12,000 writes a second with two peers.
  A comparison with load in all six regions exceeded its time limit, so **no run had 20 peers**. Retry it there, or with TLS.
- **On one and two cores,** at 2,000 to 20,000 requests a second, the loop's share was equal or lower in each of three runs, and so was the node's CPU time (to 0.1 cores, on a busy machine).
- `BenchmarkSmallBatches` covers all three replicas, with the virtual network and store. The first four changes took it from 343 to 233 allocations per write. Its times vary too much on a busy machine.

## The fast path

The Raft library and the conversions around it took 23% of a leader's loop, and 28% of a follower's.

| Option | Verdict |
| --- | --- |
| Replace or fork the library | The largest gain, also in memory. But elections, joint configurations and log repair would become our code. Not built. |
| Drop the `RawNode` in a steady state, and rebuild it on demand | It saves memory. A leader can only be rebuilt by a forged election, and a failover would rebuild thousands. Not built. |
| Let the `RawNode` lag, and replay the skipped steps before any other input | Chosen. The library sees only inputs that really occurred, and checks each commit index afterwards. A replay every 48 entries costs 2% of a leader's loop. |

The steps of a stable term now exist twice. Three checks keep them equal:

- `syncRaft` panics if the library reaches another term, role or commit index.
- All 1,794 deterministic runs of 2,000 seeds had the fingerprints of the library alone, once two harmless differences were removed in temporary copies. The library addresses peers in the order of their ids, and it queues an empty write after a commit during a sync.
- `test/protocol/fast_path_test.go` has five mutants.

Of 8,000 fresh seeds, one failed (7102347, before a rebase). Its fault restores all voters of a shard from snapshots and isolates the one later learner, which the promises exclude and the check of generations does not.

**Beside other features.** Handoffs, elections, changes of members, snapshots and resyncs call the library, which ends the fast path. It has no stored or transmitted form, so restarts, old disks, backups and earlier releases cannot tell it apart.
Permissions, the disk reserve, write windows and lease rules are checked before `stepRaft`, as they were. It replaces only the library's limit on appends in flight, by 1,024 entries of up to 4 KiB.

## What stands in the way

The profile is flat: no function of ours has over 2.1% of a leader's loop, and most of each is its first access to an object. At 12,000 writes a second, before prefetching, these were the shares:

| Part | % | Next step |
| --- | --- | --- |
| `Process` and its output | 39, of which proposing has 12 | A follower of an idle shard could learn of the last commit without a timer and a message of its own |
| The router | 22 | Keep a handle of the local replica instead of three lookups; estimate a write's growth before the loop |
| Receiving and stepping | 13 | |
| Finishing syncs and apply tasks | 9 | |
| Sends and wake-ups | 7 | |
| Demand's counters | 3 | |

None of those steps gains over about 5%. Further capacity must come from [partitions](parallel-shards.md).
