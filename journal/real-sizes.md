# Real sizes: 300 MB shards on separate machines

**Problem.** Every scenario had shards of at most a few megabytes, nodes whose data fit their memory, and a day of minutes. That hides
each cost that grows with a shard's size, and each limit that only a real round trip reaches. [The last section](#the-repetition-at-0395596) has the current figures.

## Method

    sunkv scenario generate real-sizes monday --seed 48113              # then the steps of "Many machines"
    sunkv bench reset monday --cluster cluster.json --changed-share 0.02
    sunkv scenario generate real-sizes tuesday --seed 48113 --day-offset 1
    sunkv bench prepare tuesday --cluster cluster.json --step fill --resume

18 virtual machines with 3 AMD EPYC cores, in six regions with the real round trips. 240 shards hold 72 GB of values, 3.0 GB of them in one.
Each machine held 10.5 to 15.0 GB, which is 2.4 to 3.5 times its memory. Before each wave, all nodes restarted and the page caches were dropped.
Traffic goes through tunnels (MTU 60,000) that use the machines' cores, whose speed varies by up to a factor of 2. The host may cache the disks.
Every figure is from one run.

| Production | Here | Why, and what it changes |
| --- | --- | --- |
| A machine's own memory | 12 GiB, of which reserved huge pages left 4; `--cache-mib 500`, the default for that | The machines came with 4 GiB per core, and one core would have made the preload too slow. |
| A wave of hours | 4 minutes, with arrivals in the third | The clock is not compressed. Arrival reads cover the first 1 to 2 minutes instead of 60, when caches are coldest. |
| 7.5% of the shards move, in one direction | 25%, into all six regions at once, over 215 to 250 ms | Every node is a source and a target. |
| 60 Mbit/s of each link per node | 180, as a setting without a real cap | The wave must fit two minutes. A node then receives up to 55 MB/s, and in production 19 from three links. |
| A day between waves | `bench reset`, which writes 2% of each moving shard, and a clock that jumps a day | The usual definition of an arrival then holds for the warm wave too. |
| The planner keeps yesterday's learners | The reset turns them into retained copies | Otherwise the warm wave would stage nothing. |
| 2,000 leaders and 5,500 requests a second per node | 13 and 40 | The rates per shard are production's, so a node is otherwise nearly idle. |

Write p99 with and without staging covers the 180 shards with one team, in the seconds in which any node staged bytes and in the others.
A moving shard's writes take up to 500 ms once it has a reader 250 ms away, whatever is copied, so including them would compare leases.
A second run under `static` was rejected for the same reason.

## Waves

The targets are 1% of slow arrival reads, and a write p99 within 15% of that without staging. Each wave had 8,337 arrival reads, no error and no violation.

| Wave, in the order of the runs | Commit | Slow arrival reads | Slow reads | Write p99 with / without staging | Staged |
| --- | --- | --- | --- | --- | --- |
| Cold | f5f3f08 | **5.6%** | 1.08% | **123 / 97 ms** | 38.3 GB |
| Warm | 61b8b4a | 0.26% | 0.14% | 99 / 97 ms | 576 MB within 7 s |
| Warm, disks capped at 3,000 operations a second | 33313f8 | 0.28% | 0.19% | 104 / 96 ms | 577 MB within 12 s |
| Cold, after evicting the copies (`--day-offset 42`) | 4425cac | **11.0%** | 1.33% | **136 / 95 ms** | 39.4 GB |
| Cold, at production's 60 Mbit/s per node, with arrivals 90 s later | 4425cac | 0.14% | 0.23% | 101 ms / no such second | 39.4 GB |

The last row is an edited scenario, chosen after the first miss, and does not replace the misses. Against 95 ms from the run before, its write p99 is 6% higher.
That figure is diluted by 200 s in which at most two nodes received: in the first 30 s, with 22 MB/s into every node, p99 was 141 ms. At 54 MB/s it was 174 ms, and 5% to 8%
of the reads were slow. **So write p99 misses its target while every node copies at once,** on three cores shared with the tunnel and just after a restart.
The warm waves' p99 with staging rests on only 320 and 427 writes.

| For a capacity plan | Measured |
| --- | --- |
| Disk | 1.08 bytes of records per byte of values, and 1.04 bytes of files per byte of records. The space of 39 GB of evicted copies was free within a minute. |
| Peak memory of a node | 0.9 to 1.2 GiB in a wave; 1.7 to 3.4 GiB in the preload |
| CPU of a node | 0.11 cores without copying; 0.75 while it sends and receives 22 MB/s; 1.04 at 54 MB/s, which is 17 CPU-seconds per GB over both ends |
| The second cold wave, all nodes | 39.4 GB sent, 60 GB written. Its first 30 s read 31 GB from disk to send 29. |
| A warm wave, all nodes | 1.5% of the copies' size sent. Its first 30 s read 8.4 to 10.7 GB, compaction included: at most 28% of that size. |
| Copies per moving shard | 2: the arriving region's, and its quorum partner's |
| After a restart | About 60 GB more were read in the next three minutes, at the time of the sampled checksums. |

## What broke

**One TCP connection carries 15 MB/s at 250 ms.** Linux limits a send buffer to 4 MiB by default. The shard of 3 GB had a budget of 56 MB/s,
took 197 s, and was 17 s late: that was 456 of the 470 slow arrival reads. `sunkv status` expected no late copy, since it trusts the budget.
The emulator ends TCP on loopback, so no earlier test could see this.

| Option | Verdict |
| --- | --- |
| Document a larger `tcp_wmem` | The default would stay slow, silently. |
| `SO_SNDBUF`, `SO_SNDBUFFORCE` | The first is limited by `wmem_max` and ends autotuning. The second needs `CAP_NET_ADMIN`. |
| Stripes for late forecast copies | A node holds 8 MiB of stripes, which is 33 MB/s at most. |
| Further connections from 2 MiB in flight, and reordering at the acceptor | Chosen (33313f8). Below 8 MB/s at 250 ms, there is still one connection. |

With that change, one stream ran at its budget of 56 MB/s, and the wave's first 30 s moved 29 GB instead of 25.

**Not fixed: forecast copies pause.** In the second cold wave, one node stopped its two largest copies at 32 s, received no byte until 167 s, and logged nothing.
The shard of 3 GB was 36 s late, which caused about 895 of the 917 slow arrival reads. In the third, another node paused from 77 to 181 s, and `sunkv shard show`
at 97 s lacked that region's requirement, so there the plan had withdrawn a copy and later asked again. The first pause is not explained. The candidates are the same change of plan,
and `expireStageRequesters`, which drops a leader's requests after a brief suspicion that the leader may not notice. The new connections were not ruled out, but a
silent stream should change its source within 8 s. Neither withdrawal is logged: add that first.

**A follower's memory.** In the preload, each node received 43 shards at once. Those that applied more slowly than their leaders grew to 3.4 GiB of their
4, and the smallest peak was 1.7. A follower kept up to 128 MiB of unapplied entries per shard, and the node's limit counts 1 MiB of each. The limit per shard is now 16 MiB
(573bc83). A test in virtual time covers it; the preload was not repeated.

**Voters oscillated.** In the first power test, one shard made 8 swaps in under two minutes, until its daily limit stopped it. I suspected that
two quorum partners displace each other, but 30,000 closed loops with fixed demand all converged. It takes noisy rates ([learner-placement.md](learner-placement.md)).
A swap's cost now grows with the write rate, and swaps are limited per 30 minutes.

**Not fixed: an import is slow.** The preload took 22 minutes at 2cfee6e: 20 MB/s per node at first and 10 on average, 156 CPU-seconds per GB of a replica,
and 12.7 bytes written per stored byte. In one profile, 48% of the CPU time looked for keys that did not exist yet: the lowest level has no
filter, so each new key reads a block. [ingestion.md](ingestion.md) reaches 5.4 bytes with four times the cache and 10 shards. Two node leases expired.

## Power loss

On 18 one-core machines whose disks drop every write without a sync, with 72 shards of 40 MB, 18 more with 10,000 tombstones each, and 180 to 240 writes a
second. The released binary (0cdcc34) wrote the data. The large data set did not fit such a disk. Each cut hit all machines, within one checked history.

The migration takes milliseconds, so each node was stopped with SIGSTOP at another point of it, and the power was cut then.

| Power cut | At 2cfee6e | At 33313f8 |
| --- | --- | --- |
| Of 0cdcc34 under load | 1 | 1 |
| After the 1st to 18th change of the directory by the new binary | 1 | |
| 0 to 500 ms (43 in the second run) after the new log appeared | 1 | 1 |
| 10 s after the first complete start | 1 | |
| During ingestion | 3, with open tables on 2, 5 and 8 nodes | 2, on all 18 |
| Checked operations; violations | 1,649,523; 0 | 1,641,067; 0 |
| Shards whose replicas had equal checksums | 108 of 108 | 108 of 108 |

Every node started each time, no deleted key returned, and requests stopped failing within about 5 s of a start. The first run's exit status
was 1, because its load process joined late and skipped 413 requests. The second also had 76 errors in one later interval of 5 s. Whether a cut hit the background move of tombstones is not known.

## The repetition at 0395596

`scripts/real-sizes.sh` with the fresh seed 73019, on machines like the first ones, which held 10.8 to 15.6 GB each and had 3.4 GiB of memory available. Each wave is one run, with 19,629 arrival
reads in the cold one. None had an error, an expired lease or a violation. The seed differs from the first runs', and several changes lie between them, so no gain belongs to one change alone.

| Wave | Slow arrival reads | Slow reads | Write p99 with / without staging | Staged |
| --- | --- | --- | --- | --- |
| Cold | 0.72% | 0.30% | 101 ms / no such second | 34.1 GB, 28.6 of them within 90 s |
| Warm | 0.66% | 0.24% | 103 / 104 ms | 569 MB |
| Warm, disks capped at 3,000 operations a second | 0.63% | 0.23% | 106 / 100 ms | 570 MB |

Forecast copies are now [throttled](copy-deadlines.md), so some node copied in every second of the cold wave. Its baseline is the warm waves' 100 to 104 ms. Its p99 includes 150 s at an eighth of the
first 90 s' rate; p99 of those 90 s alone was not recorded. After their first 5 s, at most 0.7% of the reads in any 5 s were slow, against 5% to 8% before. The warm waves' p99 with staging rests on 439 writes.
About 5 GB for quorum partners, due an hour later, were unfinished at the end; pins completed them before the reset. During the replays, only handoffs withdrew copies: four, all of quorum partners.

Of the cold wave's 142 slow arrival reads, 66 waited for a write, 15 were delayed locally, and 61 count as remote. Those are spread over the replay, and the busiest shard has as many in the warm waves, so they are not
late copies. Their cause was not examined.

The rate was not steady: it rose from 250 to 420 MB/s over the 90 s. Probably partners' copies use the throttle's credit first, because `mayOvertake` compares deadlines and not target times. That is not fixed.

| For a capacity plan | Measured |
| --- | --- |
| Disk | 1.08 bytes of records per byte of values. With the retained copies, all files took 289 GB, or 4.0 times the values. |
| Peak memory of any node | 1.4 GiB in the cold wave, 1.1 in a warm one, 2.2 in the preload |
| CPU of a node | 0.13 cores without copying, 0.20 in the first minutes after a restart, and then 0.51 while it sends and receives 19 MB/s: 16 CPU-seconds per GB over both ends |
| The cold wave, all nodes | 34.1 GB sent and 40.0 written. 87 GB were read, against 71 in a warm wave. |
| A warm wave, all nodes | 1.4% of the copies' size sent. Its first 30 s read 7.1 to 8.3 GB, and wrote 5.6 to 6.8. |
| The preload, at 4c95fb7 | 11 minutes instead of 22, and 16 nodes ended within 8.5. 74 CPU-seconds per GB of a replica, and 8.9 bytes written per stored byte. One lease expired, and five nodes logged stalled writes. |

The power test ran twice, because the first run's cut during the migration was not delivered. 0cdcc34 wrote the data both times.

| Power cut of all 18 machines | 72 shards | 36 shards |
| --- | --- | --- |
| Of 0cdcc34 under load | 1 | 1 |
| 0 to 500 ms after the new log appeared | | 1, before 9 nodes had finished starting |
| 10 to 30 s after a start, under load | 2 | 1 |
| During ingestion | 2, with open tables on all 18 | |
| Checked operations; violations | 1,904,476; 0 | 890,790; 0 |
| Shards whose replicas had equal checksums | 90 of 90 | 54 of 54 |

No deleted key returned. After each start, errors ended within two samples of 5 s.
