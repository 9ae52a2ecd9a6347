# Where the time goes at the customer's request rate

**Problem.** [The run with 2,000,000 shards](time-with-a-failure.md) had 4% of the customer's 5.5 million requests a second. The target is now that load on 250 machines, or 80,000 requests a second
on a node of the busiest region. This entry and that one are the baseline: both precede all work toward that target. The runs here are of `ddc51136`, and were made and summarized by a model in a review of that commit.

**Workload.** Open-loop load on shards with Zipf weights and about 10 KB each, so all data is cached. Nine tenths are reads (`GET`, and `XREVRANGE` of 10 entries), and the rest `SET` and `XADD` of 200 bytes.
Every reply is compared with what its load process has written or seen. A read is *slow* if it fails or takes 10 ms. *1×* is a node's share of the load on 1,000 machines: 20,000 requests a second in the busiest region. The target is 4×.

## One node

The node had 16 of 32 idle AMD EPYC cores, and led 3,000 shards with two followers. Each step took 5 s. The ranges are of three runs, which alternated with `44e360f7`.

| Requests a second | Slow reads, % | Median write, ms | Busy cores | Event loop's busy share | The same at `44e360f7` |
| --- | --- | --- | --- | --- | --- |
| 20,000 | 0 | 73 | 1.7 | 0.33 to 0.35 | 0.29 to 0.32 |
| 80,000 | 0.01 to 0.02 | 76 to 80 | 3.1 to 3.4 | 0.68 to 0.72 | 0.57 to 0.68 |
| 120,000 | 0.2 to 0.5 | 83 | 4.2 to 4.4 | 0.86 | 0.73 to 0.84 |
| 240,000 | **96 to 97** (median read: 1.5 to 2.3 s) | 1,200 to 1,800 | 7.5 to 8.9 | 1.0 | 1.0 |
| 20,000, in the step after that | **34 to 47** | 73 to 95 | | | |
| 960,000 reads | 0.03, 0.27 and **63** (not traced) | | 10.6 | 0.04 | 0.05 |
| 20,000 writes | | 95 to 103 | 2.0 | 0.95 | 0.92 |
| 40,000 writes | | **350 to 560** | 2.4 | 1.0 | 1.0 |

**Limit.** The leader spends 11 µs on a read and about 60 µs on a write, so its cores suffice for about 1,000,000 mixed requests a second. It holds an eighth of that, with 12 cores idle, because all writes pass one event loop.
Four cores also held 80,000, the highest step of that run. On 16 Xeon cores with 4,000 shards, 80,000 held in one of two runs.

**Peer.** Valkey 9.1 with six I/O threads, without replication or syncs, held 120,000 and missed 160,000 in each of six runs. Two of them had replies in overload that failed the check. That was not traced, and runs without I/O threads had none.

**One shard with users in all six regions** had 4.5% slow reads at 2,000 requests a second, 21% at 20,000 and 55% to 58% at 80,000, since its reads wait for writes in flight. One run with bounded clocks had 0.3% at 20,000.

## 96 machines

**Question.** A node has about 20 peers in a large cluster, so its batches are smaller than with two. Which multiple of the customer's rate does such a cluster hold, and does it keep the bound of 5 s when a region fails and returns?

**The run.** One run with 16 nodes per region, the fewest that have the full number of peers. It had 192,000 shards, round trips of 60 to 250 ms, links of 960 Mbit/s, and no TLS. Virginia got 60% of the requests, and oregon and frankfurt 15% each.
Machines of these three regions had 6 cores, and the others 2, shared with a load process and a network tunnel. The processors differed, and the hosts withheld 3% to 8% of their time on average. None of the 265 million requests violated the check.

| | 1× | 2× | 3× | 4× |
| --- | --- | --- | --- | --- |
| Requests a second | 528,000 | 1,056,000 | 1,584,000 | 2,112,000 |
| Slow reads; failed requests, % | 0.33; 0 | **4.6**; 0.01 | **13**; 2.4 | **26**; 4.7 |
| Read: typical; slowest 1%, ms | 0.8; 5.2 | 0.9; 637 | 1.0; 2,143 | 1.3; 6,903 |
| Write: typical; slowest 1%, ms | 73; 140 | 87; 1,119 | 99; 791 | 118; 3,031 |
| Virginia's event loops: median; 90%; busiest | 0.46; 0.52; 0.68 | 0.66; 0.83; 0.96 | 0.84; 0.99; 1.0 | 0.95; 1.0; 1.0 |
| Its machines: computing in the node; in the load, % | 24; 11 | 30; 14 | 37; 15 | 44; 16 |
| Sending (system and tunnel); disk, % | 14; 4 | 13; 3 | 12; 2 | 11; 1 |
| Taken by the host; idle, % | 7; 39 | 8; 32 | 7; 28 | 5; 22 |

**Why the last were last.** At 2×, two machines had most of the slow reads: one whose host took 58% of its time, and the one with the most requests. At 3×, machines without such a loss were slow as well, while a fifth to a third of their cores were idle.
They waited for the event loop, which was 23% of a saturated node's CPU time. Of the loop's time, `processDirty` had 42%, the completion of log writes 25%, and receiving 20%, with overlaps.

### Virginia fails and returns

Its nodes were killed for 35 s. Its users moved to oregon after 2 s, and back 5 s after the restart. A node counts as *settled* from the first of three consecutive seconds with under 2% slow reads.

| | Arrival in oregon, 1× | Return, 1× | Arrival, 2× | Return, 2× |
| --- | --- | --- | --- | --- |
| Half, 90% and all nodes settled, s | 1, 2, 13 | 8, 10, 11 | 1; 4 of 16 never | **15; 6 of 16 not within 45** |
| Limit | None left: the elections had ended | 0, since 5 s suffice for about 11 MB of missed writes per node (calculated) | | 0 |
| Slow reads | 39% in the first second, then 4% | From 41% down to 19%, for 6 s | 16%, then 2% to 5% | **Over 90% for 8 s; 30% after 40 s** |
| Failed requests | 0 | 0 | 0 | **854,506**: up to 14%; 1.5% after 40 s |
| Node; load; sending; disk; host; idle, % | 28; 13; 8; 3; 8; 40 | 28; 10; 14; 3; 5; 39 | | 34; 11; 15; 2; 4; 34 |
| Waiting for | | Presumably leases | | Forwarded reads and the event loop |

**Why the last were last.** Until the run ended, nearly all reads were slow on four of virginia's nodes. These led nearly all their shards again, had a quarter or more of their cores idle, and had no leased cache. Each had forwarded three to five times the reads of a node that recovered.
The guess is that a few busy shards never caught up or never got a lease, and that their reads filled the clients' pipelines. Neither that nor oregon's remaining slow reads at 2× were traced.

**On one machine,** with 9 to 18 shared cores and 80,000 requests a second, three runs had failures until 18 s, 22 s and over 28 s after the restart. At 40,000, one request failed, and reads were slow for 10 s.
With singapore's users in mumbai, 80,000 failed no request, and made up to 35% of the reads slow. The last two are single runs.

## Conclusions

- The return of 31 s in [the earlier table](time-with-a-failure.md) came from nodes with one core and 1.2 Mbit/s. At the customer's ratios a return fails no request, but twice the rate breaks it, and the target is four times.
- Machines wait rather than compute, so coordination must change. A returning replica needs its lease without a planned step, and writes need more than one loop.
- A wrong guess: a reading of the code had concluded that the loop does not limit the planned load, from a node's peak rate of writes with two peers. With 20 peers and small batches, it is half busy at 1×.
