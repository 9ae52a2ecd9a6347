# CPU time at the production rate, and at saturation without the hold

**Goal.** At 5,000 reads and 500 writes a second over 2,000 shards, a leader uses 0.5 cores, and all replicas half of etcd's. At saturation,
SET stays at twice etcd's work per core. **The 0.5 cores and SET are missed, and half of etcd was met on one machine of three.**

`benchmarks/peers -works production` sends Poisson arrivals to one leader, or to etcd's, and checks that each read is linearizable.

**Roofline.** On these virtual machines, reads alone take 0.41 cores. A third of that is the reply's system call, a third is sleeping and waking,
and a tenth is the command. A write needs two syncs at the leader, at 140 µs each, and three sends. That is a floor of about 0.5 cores
before any of our code runs. Only batching gets below it, and every millisecond that a write waits costs [0.014 of the write ratio](write-ratio.md).

## Result

Three alternating runs on an idle machine with 32 cores, 2 for each server, at 1ac6c27 with an unmerged change to the collector:

| | 0cdcc34 | New | etcd |
| --- | --- | --- | --- |
| Leader's cores | 0.84, 0.75, 0.84 | 0.72, 0.75, 0.69 | 1.36, 1.41, 1.41 |
| CPU µs per request, all replicas | 258, 235, 252 | 204, 212, 196 | 442, 456, 452 |
| CPU µs per SET at saturation | 72, 50, 53 | 115, 66, 65 | 133, 118, 123 |

At dbc0226 on two 8-core machines with 6,000 keys, the medians were 267 and 220 µs per request, against 308 and 273 for 0cdcc34 and 417 and 427 for etcd.
The leader used 0.86 and 0.75 cores. On two others, SET reached 1.6 times etcd's work per core. GET reached 9 times.

The new version also [syncs before it counts an acknowledgment](rollback-without-timeouts.md), which had taken the leader from 0.90 to 1.03 cores on a slower machine.

## Each change

One binary varied by 20% within minutes on 8-core machines. "Turns" means that all variants ran at once, and got the load for a second each in turn.
Differences under 5% are not resolved even then.

| Change | CPU µs per request | Kept |
| --- | --- | --- |
| Idle shards announce their last commit at multiples of 50 ms. Those were half of all packets. | 323 to 261, one run | yes |
| One worker runs a write's sync, its completion and its application | 267 to 239, one run | yes |
| Raw reads from clients, which wake the runtime's monitor once per 10 ms | 237, 204, 186 to 230, 190, 165; in turns 233 to 226 | yes |
| No sync for an acknowledgment of a committed entry | 261 to 267: not resolved | yes, to spare the disk |
| `O_DIRECT` and `O_DSYNC` | in turns 226 to 211 | [no](write-ahead-log.md) |
| The log's write and sync in one blocking section | 230, 190, 165 to 171, 163, 141; in turns 226 to 226 | no: not reproduced |
| The connection's goroutine runs the loop for its write | in turns 226 to 228 | no |
| `GOMAXPROCS=1`, as the bound for all wake-ups | 329 to 259, before the rows above | no |

The monitor thread is still a tenth of the leader: each return from a sync wakes it, and it polls while any goroutine runs.

## SET at saturation

Against 0cdcc34, a SET had gone from 76 to 117 µs in turns, with etcd at 151. Memtable inserts took 15 µs, and the loop 13 µs more than before.

| Change | CPU µs per SET, in turns | Kept |
| --- | --- | --- |
| **Followers of a busy node apply up to 28 entries at once, within 500 ms** | 118 to 100; 116 to 102 | yes |
| The same with 16 entries and 250 ms; with 64 and 1 s | 101, 106; 97, 99 | |
| A shard proposes nothing while its last append is not durable | 117 to 116; 129 to 124; 148 to 138 | no |
| Nor while an entry is in flight, for up to 10, 25 or 100 ms | 124 to 124, 131, 133 | no |
| At least 3 or 8 ms between the syncs of a busy node | 116 to 117, 119 | no |
| The follower that no commit waits for gets one append per 100 ms (1f42cb4) | medians of five plain runs: 108 to 110; 125 to 122 | no |

I expected most from the fourth row. But a client awaits its whole pipeline, so delaying one shard probably leaves fewer writes for the others.
