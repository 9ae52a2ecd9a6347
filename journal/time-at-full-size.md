# Where the time goes at full size

**Problem.** No run had shown, phase by phase, how far the daily wave is from the limit of its hardware, and what its machines wait for.

**The run.** One run of `full` (seed 270110) at `f79bbbda`, without faults or TLS: 2,000,000 shards with 123 GB, 960 nodes, and 167 million requests in a day of 900 s.
There were 240 virtual machines (AMD EPYC, 4 cores, 16 GiB), each with four nodes and their load process. That is the scenario's full size in nodes and shards, but a quarter of its machines:
[one-core machines](cluster-runs.md#one-core-after-the-storage-redesign) cost more to start, and mostly measure three processes sharing a core. Round trips were 60 to 250 ms, and links had 196 Mbit/s after the preload.
Traffic between machines passed through tunnels that used their cores. No request failed, and 4.9 million operations in 20,018 shards had no violation.

**Method.** The steps are those of [benchmarking](../docs/reference/benchmarking.md#many-machines). Every 5 s, each machine recorded `/proc/stat`, `/proc/diskstats`, each process's CPU time and its nodes' `/metrics`,
so the wave's times are multiples of 5 s. A machine has finished the wave when it has 98% of the bytes that it copies before the measured day. Shares of time are of all cores of the phase's machines, until 90% of them have finished.
*Sending* is the tunnels' CPU time, and *system* is the remaining busy time, mostly the kernel and the sampler.

| | Create 2,000,000 shards | Fill them | **Copy the waves**: about 311,000 copies, 21.7 GB, to frankfurt and virginia | A read of the day | A write of the day |
| --- | --- | --- | --- | --- | --- |
| Time | 24.8 s | 82 s | **152 s** | 0.3 ms typical; 2.5 ms for the slowest 1% (3.2 ms on arrival) | 70 ms typical; 248 ms for the slowest 1% |
| Limit | 0.9 s | 21 s | **92 s** | 0.02 ms | 60 to 90 ms |
| How the limit is counted | Two round trips of 250 ms, and per shard two Raft entries of 31 µs and six stored records of 17 µs, on 960 cores | 408 million records on three replicas, at 17 µs each, on 960 cores | Virginia's 11.2 GB over its five links, all full | Valkey's CPU time for a `GET` | The round trip to the writer's nearest region |
| Time over limit | 28 | 3.8 | **1.7** | 15 | 1.15 in the mean, and 1.53 in shards with several regions |
| Half, 90% and all of the machines finished | 16.3, 23.1, 24.8 s | 33.8, 44.7, 82 s | 147, 147, 152 s (80 machines) | Slow arrival reads on the median, the 90% and the worst machine: 0.12, 0.37, 1.73% | |
| Long tail | 1.7 s | 37 s | 5 s | 0.038% of all reads, and 0.177% of arrival reads, took 10 ms or more | 403 ms for the slowest 0.1% |
| Computing: nodes, and system with the load | 33%, 17% | 49%, 14% | 15%, 8% | 11%, 8% over the day | The same day |
| Sending | 17%; links not capped | 10%; links not capped | 11%; eight of the ten links were 74% to 80% full | 9%; links were 4% full on average | |
| Waiting for the disk (share of time that it had requests) | 2% (27%) | 1% (21%) | 1% (6%) | 1% (7%) | |
| Taken by the host | 5% | 4% | 1% | 0.2% | |
| Idle, and waiting for | 27%: the regions with more shards. A region that still had work was 13% to 21% idle, presumably for round trips. | 22%: the same. A region that still had work was 12% to 14% idle. | 64%: the links | 71%: requests | The quorum's round trip |
| Why the last were last | More work: 22 of the last 24 are in frankfurt, the home of a quarter of the shards. | More work up to 90%, as the last 24 are in virginia, frankfurt and oregon. Then one slower machine, 24 s after the next. | More work: the last five had 2% to 6% more bytes than the median. | 80% of the slow arrival reads came from a region without earlier demand, and about half of those from the unannounced event. Of all slow reads, 54% were delays within a machine, and four machines had 27%. | Not measured per write. A write from a second region crosses to the leader, or waits for a distant lease holder. |

The costs per entry, record and `GET` were measured for etcd's raft, Pebble and Valkey on another EPYC machine, so the limits of the first, second and fourth columns are estimates.
Filling includes the import of a week of history. The slower machine is an inference: with as many replicas as its neighbors and 0.3% steal time, its event loops were busy three times as long as its region's median all day. It also had the most slow reads, 11%.

## What the table says

- **The wave is within twice its limit, and waits for the links.** Two things stand in the way. The pacer gives copies 83% of a link's spare capacity, so that live traffic has no queue.
  And mumbai holds few of the moving shards, so its two links were 10% and 23% full. With the other four links full, virginia's copies would take 106 s.
- **The preload is bound by processors**, and then by one machine. It is no part of a production day.
- **The day leaves 71% of the cores idle.** Slow arrival reads are a matter of forecasts, and the other slow reads mostly one of single machines.

## A hard case

In the wave's first 30 s, when all copies were queued at once, **162 node leases expired without a fault**, in all regions, and one shard had no leader for 4.6 s. None expired later. Some followed a late revocation, at round trips above 1 s.
Traffic other than copies then took up to 22% of tokyo's links, beside 60% for copies. That fits the [unbudgeted traffic of new learners](bugs/overload/wrong_hints_fail_writes_of_home_region.md), but was not traced.
The load was still under 300 requests per second. At a peak, the same burst would probably fail requests.

This run had no failure, no more load than the scenario's, and shards of only 60 KB. It does not answer whether [a region's return](bugs/overload/returning_region_sustains_lease_expiries.md) works at this size.
