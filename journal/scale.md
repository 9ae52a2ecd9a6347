# Scale: what broke first

[first-release-results.md](first-release-results.md) has the later figures, and [cluster-runs.md](cluster-runs.md) the later runs. These are the first attempts. Every figure is from a single run
unless it says otherwise, and the virtual machines differ in speed by up to a factor of 2.

## A follower's apply backlog killed 15 of 60 nodes

The preload of `large` ended with 15 nodes exiting with "a write to the data directory has not finished after 30s". No disk
was slow. A follower outside the quorum's path stores entries faster than it applies them, and the only limit was per shard.
Surviving heaps were up to 1.8 GB. One apply job took the whole queue, so each job was longer than the last, until the
watchdog fired.

| Attempt | Result on the 60 machines |
| --- | --- |
| Jobs of 2 MiB, and drop all appends above 16 MiB queued | No exit, heaps under 420 MB. But with both followers lagging, fresh traffic took every free byte, and one shard's write failed for 2 minutes. |
| The same, but from 8 to 24 MiB take a repeated append that a commit waits for | The preload finished (one run). Kept. |

Before that, the preload itself had failed: its 512 workers shared one limit, all ended up at the slowest node, and that node's
loop was busy for 162 of 240 s. The limits are now per node. I did not find out what the loop spent that time on.

## Liveness events blocked the loop

2,000,000 shards on 12 local processes stalled near 700,000, with promises expiring for ever, even after the machine's load had fallen.
89% of one node's loop was `OnPeerChange`, which visited all replicas (about 175,000) at once. That delayed heartbeats, which
caused the next event. The visit now takes 4,096 replicas per iteration, and repeated events of one peer share a pass.
The next run reached 2,000,000, but on 24 processes, so the two runs differ in more than this change.
An index from peer to replicas would avoid the scan. It was not built: grants can outlive membership, so it needs hooks in the lease code.

## Peers of the catalog's leaders

The router exchanged heartbeats with every node that it forwarded to. While 60 nodes created shards, sampled nodes had up to 45 peers.

| Attempt | Result |
| --- | --- |
| Start heartbeats only after a timeout or a report of silence | 96 nodes had 11 peers right after creating shards. But 960 starved nodes reached 200 to 300 peers each, and `init` never finished: every probe timed out, each search round asked 16 random nodes, and each became a peer. |
| Also: at most 24 peers, none for probes of other nodes than the leader, random nodes in every eighth round only | The same 960 nodes formed a cluster with 11 peers. Kept. |

Still open: with 480 starved nodes all creating shards, one catalog shard timed out for about 2 minutes, until the clients stopped.
Three nodes had 122 to 223 peers, since the limit applies only at the side that starts heartbeats, and each machine had over 55,000 sockets.
The cluster recovered by itself. I did not separate the product's share from that of the saturated machines. [Later runs](starved-nodes.md) did not reproduce it.

## Idle CPU

A profile of an idle node is wake-ups: 42% scheduler, 34% system calls, 11% event loop.

| Change | 3 processes on one machine, 20 s | 6 machines, 125 s |
| --- | --- | --- |
| none | 4.5% | 3.9% to 11.4% |
| Periodic timers aligned, acknowledgements on the arrival of a heartbeat | 1.6% | 3.4% to 6.4% (beside the row above, on the same machines) |
| Also no periodic garbage collection | | 3.5% to 5.9%, and 3.7% to 6.6% |

The first column misled me: processes on one machine share a clock, so their aligned heartbeats coincide, and there were only two peers.
The two changes of the second row were not measured apart. I expected the collection every 2 minutes to cost 1% of a core; no gain
shows above the noise. [idle-cpu.md](idle-cpu.md) continues this.
The disk guard's four syncs a second are 6% of the profile, so I left them: they bound an undetected rollback.

## Measurements that failed

- 960 processes at the lowest priority on the shared 32-core machine: load average 1,600, never ready. An idle process costs 2.5% of a core, so they need about 30 free cores.
- One load machine per region: its user-space network tunnel took 1.4 cores at 27,000 requests/s, and the tunnel of each node another 0.7 of its 2 cores.
  95% of the slow arrival reads were local delay or generator lag. That led to `bench load --node`.
- Read latency at 70% of peak with generator and six nodes on one machine: more connections made it worse, so the generator competes with the nodes.

## The two runs on 60 machines

Moving the load beside the nodes took the median read from 4.4 to 0.8 ms, but a generator on the node's 2 cores makes an overload
worse: it opens a connection for every waiting request. The second run failed 646,000 requests before its fault, and collapsed when the killed
region returned. The planner started about 50,000 handoffs in those 40 s, against 63,000 in the whole first run, so I guessed that the return of leadership
needed pacing. That was wrong: [region-return.md](region-return.md) has the causes. The remote share alone, 1.4% to 1.5%, is above the target, and overload may explain only a part of it.

`bench report` refuses a run with a missing record. For the second run I patched a copy to skip the lost machine's record and the shards that it could have touched.
The first run's preload was resumed with a patched copy too, after the starved write above.

## Where the processor time goes

These are reproductions, one run each, and not benchmarks: every node was scraped each second and four were profiled throughout.
Taking the first 40,000 shards of `large` (seed 1) for 12 machines, or 20,000 for 6, keeps the shards, data, load and link rate per node.
`/proc/stat` showed up to 0.6 cores of steal time on a 2-core machine for a minute at once.

Frankfurt's peak is 3,100 to 3,600 requests/s per node. The node then took 0.8 to 1.1 cores, the load process 0.35 and the tunnel 0.2.
I expected one large consumer, and found none:

| Share of the node's samples, before any change | |
| --- | --- |
| Reads from storage; two thirds of that is Pebble lookups that missed the record cache | 21% |
| The client connection's system calls | 13% |
| Statistics that visited every replica, twice a second, half of it for my own scrapes (now counters) | 9% |
| Planner | 7% |
| Demand and forecast | 5% |
| Log syncs; Raft; applying; compaction; garbage collection; scheduler | 3% to 7% each |

A request costs 250 µs here and a benchmark's GET 22 µs. These machines are slower, the data is cold, and requests come one at a time, so each
pays for its own wake-up. Without any client, the staging scheduler took 31% of the samples at the wave's target, up to 0.45 cores: each round visited 1,024 queued
copies for every link that none of them could use. A search that finds nothing now pauses for 100 µs per visited copy. In virtual time that cut the
visits from 3.7 million to 165,000 with the same 405 copies finished, and on the machines from 0.18 to 0.03 cores.

| Machines | Replay | Slow arrival reads | Of those, local delay or generator lag | Errors | Idle cores at the peak |
| --- | --- | --- | --- | --- | --- |
| 12 of 2 cores, with all changes of mine but not the counters | until 16:30, frankfurt killed | 7.5% | 92% | 38,371 of 3.9 million | 0.4 to 0.6 |
| 6 of 4 cores, later code | 00:00 to 10:00, no fault | 0.08% | 4 of 40 reads | 0 of 1.2 million | 2.0 |

The rows differ in more than the cores, and the second lacks virginia's arrival and the unannounced event. But in frankfurt's arrival alone, 5 s
periods had up to 37% slow reads on 2 cores. Three processes at 75% to 90% of two cores cannot keep 99% of reads under 10 ms, and
removing the planner and the forecast entirely would free 0.1 cores. So `large` needs 4 cores, or its load on other machines.

Tried and dropped: loading a restarting node's replicas from one scan instead of five lookups each. Alternating on six machines, the mean went from
562 to 478 ms, with single starts between 220 and 910 ms. The start that matters, the first after a crash under load, took 2.9 and 3.8 s and is not profiled.
Not built: sending the generator's requests in batches, which would add to every measured latency, and skipping the plan of a shard with demand in one region.

## 250,000 replicas per node, again

Three nodes with 250,000 shards on 6 otherwise idle cores, one run of the old and one of the new code. Neither had a leaderless replica or an expired promise 20 s after the last creation, so
the earlier failure needed the overloaded machine. In that time the catalog confirms its queue of creations, at 450 KB/s per node: the rate seen before.
A 3 s pause of one node then cost about 15 s (old) and 35 s (new) of elections, handoffs and plans, at 1 to 2 cores.

In the new run, one promise expired at the benchmark's forced garbage collection, just before its measurement, and that then showed 1.4 cores per node and
hundreds of leaderless replicas. The earlier measurement followed the same collection, and a statistics request that blocked the loop for every replica.
That is the likely explanation, but one observation. [heartbeat-priority.md](heartbeat-priority.md) has the cause and its fix.

Three nodes that each got 0.1 to 0.4 cores of an overloaded machine stopped creating at 12,600 shards, with promises expiring again and again.
I did not look further at that, nor at the catalog stall with 480 starved nodes.
