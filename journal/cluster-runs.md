# Choosing machines for `large` and `full`

**Problem.** `full` asks for 960 nodes on 960 machines. Its cost allowed one attempt with about 960 cores
for half an hour, and starting 960 machines alone was expected to take a third of that. `large` had missed its target by a factor
of 18 ([scale.md](scale.md)). [first-release-results.md](first-release-results.md) has the results. Every figure here is from one run.

## Rehearsals

A slice keeps each core's shards, data, load and link rate, and costs a fortieth or an eightieth.

| Slice of `full` | Machines | Commit | Slow reads | Slow arrival reads |
| --- | --- | --- | --- | --- |
| 25,000 shards, 12 nodes, links not capped | 12 of 1 core | d1a8b3c | 6.3% | not computed |
| 25,000 shards, 6 nodes, at the same time | 6 of 2 cores | d1a8b3c | 0.35% | 0.56% |
| 50,000 shards, 24 nodes, until 10:20 | 6 of 4 cores | a4b8ce0 | 0.09% | 0.11% |

I had planned 650 one-core machines. The first two rows ended that: with the same cores, a node, its load and the network tunnel
on one core made 18 times as many reads slow. One core was not tried again after the changes of [read-latency.md](read-latency.md)
and [load-generator.md](load-generator.md). The third row lacks the unannounced event, which took `large` from 0.10% to 0.36%.
The first two rows also kept their data on a loop device, and later runs did not.

The rehearsals found three faults that no test had:

- Every shard's maintenance fell due in the same millisecond ([maintenance-stall.md](maintenance-stall.md)).
- On capped links, idle shards' elections kept requested shards waiting for 6.4 s ([mass-failover.md](mass-failover.md)).
- Once some machines began to fill their shards, creation on the others fell from 600 to 15 shards a second. The preload now has two steps.
  That avoids the problem for the benchmark. In the product, creation can still starve behind a flood of writes.

## `large`

I had concluded that it needs 4 cores. After the work on CPU time, 3 were enough: at frankfurt's peak, four sampled machines spent
0.8 to 0.9 cores on the node, 0.25 on the load and 0.25 on the tunnel. The fall from 18% to 0.30% has several causes that were not
measured apart: a third core, a larger cache, a cheaper load generator, background work that yields to reads, and no maintenance stall.

## `full`

| Option | Verdict |
| --- | --- |
| 960 machines of 1 core | About 37 minutes with the start, which was more than remained. The rehearsal predicted a miss. |
| 240 of 4 cores, 4 nodes each | Rehearsed, the cheapest, and probably the best result. The furthest from 1,000 machines. |
| 480 of 2 cores, 2 nodes each | Chosen, as the most machines that seemed able to pass. This layout was not rehearsed. |

I expected under 1%, and got 1.96%. The median machine had 0.50%, as in the rehearsal, but a slice of six machines says nothing about
the worst of 480: five had 22% of all slow arrival reads, and one had 58% of its own slow. Early in the day, the two worst machines
of tokyo, with 23% and 48% slow reads, had lost 226 and 477 s to steal time. I did not collect the other machines' logs, so steal time is the
likely cause and not a proven one. The 41 errors before the failure came in two bursts, at 315 and 571 s, and are not diagnosed.

**A mistake in the procedure.** The region's kill and the change of `link_mbit_s` were scheduled in advance. Raising the real caps and
releasing the machines were left as manual steps, and both were missed. So the nodes paced 451,000 elections for 10,000 Mbit/s on links
of 196, and the machines then stood idle for 12 minutes. Schedule every step of such a run, its end included, as early as possible.

The elections were over between 4.06 and 5.08 s. The samples are too coarse to say on which side of 5 s: nodes should report the time
of their last election. Twelve minutes later, 292 shards had no leader in one sample. The scenario's clock was still running, so
these were probably handoffs of the next wave; that was not checked. [Later runs](starved-nodes.md) examined both observations.

## One core after the storage redesign

The condition for a run on 960 one-core machines was at most 1% slow arrival reads in a slice on 12 and on 60 of them. Both had seed 31802,
real delays and uncapped links, and no error or violation.

| Machines | Shards | Commit | Slow reads | Slow arrival reads | Of those, remote | `write_ratio` |
| --- | --- | --- | --- | --- | --- | --- |
| 12 | 25,000 | 7c94e94 | 0.24% (6.3% before) | 0.50% | 42% | 1.17 |
| 60 | 125,000 | 395062d | 0.80% | **1.46%** | 10% | 1.20 |

So the large run was not made. Placement is not the cause: 0.14% of the arrival reads on 60 machines were remote, and the other slow
ones waited for the core, in the node (54%) or in the load generator (36%). Five machines had 52% of them.

In about 1,400 s, preload included, a typical machine was busy for 410 s (286 to 659): about 170 s in the node, 120 s in the network's
user-space tunnel, and 120 s in the load generator and the system. Two fifths of the node's time was in the kernel. The host stole another 11 to 86 s.
The cores are therefore a third busy on average, and the misses come from three processes and steal time sharing one core at a region's peak.

The two runs differ in more than size. The second has more peers per node, and its commit lacks the tuner's heap growth
([runtime-ablations.md](runtime-ablations.md)). Neither was measured alone, and the node was not profiled.

## `large-irregular` with failures

One run at 8edaaa7 with seed 31801: 100,000 shards on 60 machines of 3 cores, with the real delays and links capped at 40 Mbit/s. There was
no separate run without faults. One of virginia's nodes was killed at 14:30, its peak, for 45 s, and all ten at 17:20 for 35 s.

| | Until the first failure | Whole day |
| --- | --- | --- |
| Slow arrival reads (target 1.5%) | 0.57% | 0.92% |
| Slow reads | 0.29% | 0.48% |
| Multi-region write ratio, and stored copies | 1.71, 3.31 | 1.76, 3.34 |
| Errors | 0 of 16.6 million | 4,168 of 25.0 million |

There was no violation in 10,018 checked shards, with a clock uncertainty of 4.6 ms. By the nodes' own reports, the 3,981 elections after the first
failure ended within 2.7 s, and the 28,726 after the second within 3.2 s. Elsewhere, 5 and 25 requests failed, all within 3 s.

**Missed: the returned region should refuse no read after 5 s.** 4,068 of the errors were forwarded reads that exceeded a link's capacity. None fell in the
30 s after a kill, so they followed a return, and at most 25 s after that of the region. The report does not divide them between the two returns.
Virtual time had predicted a last refusal at 4.9 s, but charges nothing for starting a process and loading its replicas.

## `large-irregular` with relayed reads

Two runs with seed 52907, on 60 machines of only 2 cores, with the same delays and caps. The preload took about a minute.
The second run ends at 06:00 and fails tokyo, because waiting for virginia's peak would have cost another 14 core-hours. That is an easier test
than the one above: tokyo's busiest hour has 78% of virginia's reads. One node was killed at 00:30 for 45 s, and all ten at 03:20 for 35 s.

| | No faults, 0395596 | Faults, 3f57cb5 |
| --- | --- | --- |
| Slow arrival reads (target 1.5% without faults) | 0.53% | 1.52% of six hours |
| Slow reads | 0.27% | 1.03% |
| Multi-region write ratio, and stored copies | 1.71, 3.32 | 2.04, 3.32 |
| Errors outside the failed nodes | 0 of 25.9 million | 16 of 6.1 million |
| Violations in 10,018 checked shards | 0 | 0 |
| Longest time without a write to a canary | 1.4 s | 2.7 s |
| Last of 2,829 elections after the node's failure, and of 23,498 after the region's | | 3.0 and 4.8 s |
| Last refused read after the node's return, and the region's | | none, and 4.0 s |

In the first run, regions without history caused 54% of the slow arrival reads. In the second, no read was refused later than 5 s after a return, but 4,990
exceeded a link's capacity earlier. All but 125 shards had a leader 3 s after the region's failure, and all but 4 after 4 s.

Not fixed: in its first moments, a restarted node told 16 clients to start three "silent" nodes or run `node accept-loss`, although those were running and had only not answered yet.

## A local rehearsal with TLS

**The open question** needs real machines: with real processors, connections and pauses, do 1,002 nodes carry a wave of 150,000 among 2 million shards,
and serve again within 5 s of a region's failure and of its return?

The procedure ran once on one machine, with 96 nodes, TLS and 20,000 shards of `full` (seed 83902). The nodes had the code of 39e7e978. There were no delays or caps,
and other work overloaded the machine, so the run says nothing about latency. Eight of frankfurt's nodes were killed at 09:10 for 20 s, and all 16 at 10:20 for 35 s.

The last election came 1.7 and 1.8 s after the kills. No request failed outside the killed nodes, and 562,902 checked operations had no violation.
The rehearsal showed that `prepare` and `load` with `--node` connected without TLS, which is fixed.

## Rehearsals of 1,002 nodes

Five runs replayed a slice of `full` (seed 83902) until 12:30: 96 nodes with TLS, 190,018 shards, the usual delays, and links of 18.6 Mbit/s. Each node thus had the shards, load and link share of one among 1,002.
Frankfurt lost some nodes at 09:10 for 20 s, and all at 10:20 for 35 s, by SIGKILL. The machines were virtual, and their traffic passed through tunnels that used their cores. Steal time reached 50% on single machines.

| | 1 | 2 | 3 | 4 | 5 |
| --- | --- | --- | --- | --- | --- |
| Code | 6b8a672e | Bounded dials | Smaller windows and beacons | Batched peer events, later substitutes | Fewer steps after a return (8e6307fd) |
| Machines, and cores of each | 12 of 4 | 24 of 4 to 6 | 24 of 4 to 6 | 24 of 4 to 6 | 24 of 4 to 6 |
| Slow arrival reads before the faults | 38% | 1.15% | 2.9% | 3.1% | 4.5% |
| Failed requests before the faults | 544,435 | 0 | 0 | 0 | 3 |
| Nodes in the first fault; last failed request elsewhere | 8; 57 s | 4; 32 s | 4; 32 s | 1; 7.6 s | 1; 6.3 s |
| Region's failure: last failed request elsewhere | 30 s | 2.6 s | 2.7 s | 2.3 s | 2.1 s |
| Last election | 30 s | 9.7 s | 9.6 s | 8.3 s | 9.0 s |
| Failed reads from 5 s after its return | 259,285 | 487,240 | 361,511 | 453,969 | 301,955 |
| Without load, 2 to 4 minutes later | Recovering | 34% of the shards had no leader | 14,894 voters knew no leader | Recovered | Recovered, after a second storm during the uploads and final reads |
| Violations | 0 | 0 | 0 | 0 | 0 |

Run 1 lost the records of two load processes, and run 2 had 34,642 keys without a final read. The others checked 10,018 shards whole.

- **Run 1** had three causes. Eight nodes and the tunnel left 4 cores no idle time. The load generator answered each delay with thousands of TLS handshakes, and fell two minutes behind.
  And an uneven preload made the [balancer](balancing.md) move a fifth of tokyo's slots, at 4 KB/s per node, because late heartbeats had lowered the region's own link budget.
- **Slow arrival reads** followed steal time. Run 2 had 0.21% for the first four hours, and machines without steal had nearly none. In run 4, delays within a machine explain 83% of those of the whole run that did not fail.
- **The last election** is that of an idle shard. About 45,000 elections share the links at a pace that `link_mbit_s` sets, and shards with a request go first.
- **The return failed in every run.** In run 2 the whole cluster stayed congested without any client, and liveness messages alone took 7 Mbit/s of most links. That is [fixed](liveness-congestion.md), and so are [some of its triggers](return-congestion.md).
  In run 5 the region was recovering under load: its failed requests fell from 11,800 to 3,100 a second within 48 s, where run 4 stayed at 12,000, and half as many node leases expired.
  [The rest](bugs/overload/returning_region_sustains_lease_expiries.md) is open.

**The run of 1,002 nodes was not made.** Its rehearsal already answers the question about the return with no, at a tenth of the cost. Whether 1,002 real nodes carry the wave remains open.
I had expected virtual time to predict these runs. Its cases had four times the link share, no readers in other regions, and free processors.

## The rehearsal with the message budget

One run at `093cf26f`, like run 5 but without TLS: seed 270111, 200,018 shards, links of 19.6 Mbit/s, and 24 machines of 4 cores. In one sample, steal time was 17% to 54% on six machines. The [message budget](message-budget.md) was new.

| | Run 5 | This run |
| --- | --- | --- |
| Slow arrival reads, and failed requests, before the faults | 4.5%, 3 | 3.8%, 0 |
| One node's failure: last failed request elsewhere | 6.3 s | 4.8 s |
| Region's failure: last failed request elsewhere, and last election | 2.1 s, 9.0 s | None, 7.5 s |
| Failed reads from 5 s after its return | 301,955 | 82,279 |
| Failed requests per second after the return | 11,800, and 3,100 after 48 s | 4,600 after 15 s, 900 after 30 s, and the last read after 49 s |
| Violations | 0 | 0 in 20,018 shards |

The return still misses its 5 s by far, although its script passes on one machine. Seven of ten failures were forwarded reads that exceeded their link, and 541 node leases expired from the first fault on.
The cold wave expired no lease, against 162 on [960 nodes](time-at-full-size.md) before the budget, and took about 165 s instead of 150 s. Those two runs differ in size and in steal time.
