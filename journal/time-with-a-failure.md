# Where the time goes at full size, with a region's failure

**Problem.** [The first table](time-at-full-size.md) precedes the [message budget](message-budget.md), and had no fault. A region's return had run only at a tenth of the size.

**The run.** One run of `full` (seed 270120) at `4dc9f346`, without TLS: 2,000,000 shards with 123 GB, 960 nodes, and 167 million requests in a day of 900 s. It had the same layout and links: 240 virtual machines (AMD EPYC, 4 cores, 16 GiB),
each with four nodes and their load process, which is a quarter of the target's machines. Nodes had `GOMEMLIMIT=3GiB` and `--cache-mib 512`. Traffic passed through tunnels that used the machines' cores.
At 17:20, all 160 nodes of virginia got SIGKILL, and restarted 35 s later. Virginia led 484,000 shards, and had three fifths of the 220,000 requests a second. 5.0 million operations in 20,018 shards had no violation.

**Method.** It is that of the first table, with a sample every 3 s. Shares of time are of all cores of the phase's machines, until about 90% of them have finished. The read and the write are those before the failure.

| | Create the shards | Fill them | **Copy the waves**: 22 GB to frankfurt and virginia | A read | A write | **Replace virginia's leaders** | **Virginia returns** |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Time | 41 s | 78 s | **161 s** | 0.4 ms typical; 8.5 ms for the slowest 1% (13 ms on arrival) | 75 ms typical; 274 ms for the slowest 1% | **6.6 s** for 496,000 elections. The last failed request elsewhere came at 2.7 s. | **31 s** until the last failed read |
| Limit | 0.9 s | 21 s | **94 s** | 0.02 ms | 60 to 90 ms | **2.8 s** | **About 1 s** |
| How the limit is counted | Two round trips of 250 ms, and per shard two Raft entries of 31 µs and six records of 17 µs, on 960 cores | 408 million records on three replicas, at 17 µs each, on 960 cores | Virginia's 11.5 GB over its five links, all full | Valkey's CPU time for a `GET` | The round trip to the writer's nearest region | Today's bytes on the busiest link, at its full rate, without the time to detect the failure | About 46 MB of missed writes over two links, without the start of the processes |
| Time over limit | 45 | 3.7 | **1.7** | 20 | 1.22 in the mean, and 1.63 in shards with several regions | **2.4** | **About 30** |
| Half, 90% and all of the machines finished | 18, 25, 41 s | 37, 44, 78 s | 146, 152, 161 s (80 machines) | Slow reads on the median, the 90% and the worst machine: 0.07, 0.7, 50% | | Of the elections, since the samples of machines are too coarse: 3.2, 5.2, 6.6 s | Last failed request on its 40 machines, to 3 s: 20, 26, 35 s |
| Long tail | 16 s | 34 s | 9 s | 0.85% of all reads, and 1.24% of arrival reads, took 10 ms or more | 497 ms for the slowest 0.1%; 4 writes failed | 1.4 s | 9 s |
| Computing: nodes, and system with the load | 29%, 13% | 51%, 13% | 15%, 8% | 13%, 9% over the day | The same day | 28%, 11% | 48%, 19% |
| Sending | 14%; links not capped | 10%; links not capped | 12%; eight of the ten links were 74% to 78% full | 9% | | 12%; the busiest links were 49% full | 14%; the links into virginia were 39% to 83% full from 9 to 15 s, and 5% to 73% later |
| Waiting for the disk (share of time that it had requests) | 2% (26%) | 1% (23%) | 1% (7%) | 1% (10%) | | 1% (17%) | 0.5% (24%) |
| Taken by the host | 7% | 6% | 4% | 4% | | 5% | 12% |
| Idle, and waiting for | 36%: the regions with more shards. A region that still had work was 25% to 33% idle, presumably for round trips. | 19%: the same. A region that still had work was 12% to 15% idle. | 61%: the links | 64%: requests | The quorum's round trip | 43%: leases to expire for about 1 s, and then the pace of elections | **7%.** Some task waited for a core 76% of the time. |
| Why the last were last | More work: 23 of the last 24 are in frankfurt. The very last was a slower machine, with 55% steal time. | More work up to 90%. Then the same machine, with 39% steal time, 24 s after the next. | Not traced. The last five had from 2% fewer to 7% more bytes than their region's median. | Slower machines: see below. | Of the writes in a shard and region whose mean was 200 ms or more, 46% came from outside its home. That count includes the failure. | Waiting for others: idle shards are paced, and those with a request go first. | A slower machine, with 43% steal time, against a median of 11%. |

The costs per entry, record and `GET` were measured on another EPYC machine, and the missed writes are calculated from the request rate. So only the limits of the wave, the write and the elections rest on this run.

## Slow reads followed the host

Slow arrival reads were 1.24%, against 0.18% in the first table, and missed their target of 0.5%. The host took 3.6% of the cores' time, against 0.2%. These are all intervals of 15 s on all machines, in the day before the failure:

| Steal time in the interval | Share of the requests | Reads with a delay of 10 ms or more within their machine |
| --- | --- | --- |
| Under 0.25% | 28% | 0.015% |
| 0.25% to 3% | 49% | 0.096% |
| 3% to 10% | 16% | 0.32% |
| 10% or more | 8% | 7.9% |

The last row has 86% of those delays, and the first is about the first table's 0.02%. The four failed writes were on the machine with the most steal time, 40%.
So the host explains the difference, as far as one run of each can show. A smaller regression is not ruled out: busy machines may suffer more steal time, and the nodes took 13% of the cores instead of 11%.
Reads from a region without earlier demand were 0.15 points of the 1.24%, as before.

## What stands in the way

- **The wave** is within twice its limit, and waits for the links, as before. Its start expired 10 node leases instead of 162, all of tokyo's nodes. Two more expired in the preload.
- **The failover** waits for the [pace of elections](mass-failover.md), which left the busiest links half empty. Only 80 requests failed elsewhere, but about an eighth of the elections came after 5 s.
- **The return is the hard case, and it is bound by processors as well as links.** 164,000 reads failed later than 5 s after it: about 54,000 in the sixth second, 2,800 in the twelfth, and under 730 a second from the fourteenth.
  About 900 more node leases expired, and one canary had no write for 7 s. Virginia had 32,000 of its leaders back after 9 s, 293,000 after 30 s, and 476,000 after 60 s, and forwarded the other reads meanwhile.
  Its cores were 5% to 8% idle for 30 s. Three fifths of the failures were reads beyond a link's window, although no link averaged over 83%.
  [The models of this bug](bugs/overload/returning_region_sustains_lease_expiries.md) have free processors, which may be why they recover in 8 s. The nodes were not profiled, so the split between forwarding, failbacks and catching up is unknown.

No speed work followed from this table. The next step is a profile of a returning node. Production plans 16 cores for a node, and these had one.
