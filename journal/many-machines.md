# The benchmark on hundreds of machines

The scenario `full` has 2,000,000 shards, 120 GB and 167 million requests. It could be run once, and every minute
outside its replay of 1,125 s cost as much as one inside. The roles of `sunkv bench` had only run on 60 machines.
Every figure here is from one run, on cores that other work shared.

## What did not scale

| Problem | How I knew |
| --- | --- |
| One process preloaded everything | 6.5 minutes for 20 GB, so about 40 for 120 GB. |
| Every load process parsed all demand, and kept all shards and replayed rows | Packing, which does that twice in parallel, took 4 minutes and 7.3 GB. |
| Every load process asked another node of each region for `CLUSTER SLOTS` every second, and opened connections to all nodes of its region | From the code: 5,760 new connections a second with 960 processes. |
| All operations were recorded, and sampled only by `report` | 48 bytes each in memory, 8 GB in all, and the files had to be copied separately. |
| One missing record, late process or silent node voided the run | It happened on 60 machines ([scale.md](scale.md)). |
| Every sample listed every shard that a node had ever moved | From the code. |
| `max_leaderless_ms` was a maximum since the node's start | An overloaded preload would hide the failover. |

## Reading a share

| Option | Result |
| --- | --- |
| Filter the CSV by slot before parsing | Not built: each machine would still decompress 320 MB of gzip and hash 35 million names, once to prepare and once to plan. |
| One file per node | Not built: it ties the files to a slot map, which is known only once the machines are. |
| One file with a section per slot | 165 MB. A fortieth of the slots is planned in 1.4 s on one core, in 114 MB. Kept. |

A section has the rows of all regions, because arrivals, multi-region shards and session probes depend on them. It also stores what
depends on the whole scenario: each shard's number and its rank in the sample, and each row's number, which seeds its requests.
A test compares the requests of packed shares with those of the CSV files.

For the figures, a temporary test planned all 240 shares, gave each request a generated latency and an unknown outcome, and wrote the records:
40 MB for 20,000 checked shards. Real ones also hold stream replies. `report` then ran against the tests' in-memory store on 4 cores. It had
read the shards and records after 10 s, made the final reads after 25 s, and checked 4.8 million operations after 40 s. One deleted record excluded 190 shards.

## The preload's tokens were hidden load

Each batch had a `ONCE` token, so that a retry appended nothing twice. While looking for a way to resume a preload I read how tokens expire:
through a log entry, 10 minutes later. Every shard, idle or not, would have committed one for each minute in which it got a token, 2 million
or more in all, in the middle of the day. This is from the code, not measured, and it applies to every earlier run that lasted beyond those 10 minutes.

| Option | Result |
| --- | --- |
| `MSET` without a token | Rejected: a delayed duplicate could overwrite a write of the replay, and look like a lost write. |
| `MSETNX` | Rejected: it looks up each key twice, and lookups of absent keys were already 22% of one preloading node's profile. |
| `SET NX` for each string, explicit ids for entries | No state, and a repeated batch changes nothing at any later time. Kept. |

Filling shards in the order of their storage keys might save compactions, but shard ids are random. Creating a shard with its first batch would save one
Raft round; on 12 one-core machines creation took 21 s and filling 165 s, so I left it. The limit on requests in flight now follows their latency, since a fixed
one of 128 per node is 120,000 concurrent creations on 960 nodes. That is a precaution, and its gain is not measured.

With 24 nodes on six machines, those with few shards started to fill them first. The slowest machine's creations then fell from 600 to 15 a second,
and it needed 92 s to create and 22 s to fill. `prepare --step` lets all machines finish creating first.

## Clock uncertainty

The old bound was the worst of all measurements. One stall of a loaded machine would have widened all its operations by that stall, and hidden stale
reads. A slow measurement that agrees with the previous bound plus drift is now ignored.

On six virtual machines the bound still grew from about 1 ms to 25 ms in 10 minutes. I take that for a drift of 40 ppm, which the bound measured
but did not correct. Each process now converts its times by interpolating between its measurements.

## Missing records

A lost process's writes look like corrupt values to the checker, but its reads are merely absent. So only the shards to which the missing
slots had replayed writes are left out, with the canaries if it ran their writers. The report is complete otherwise, and the exit status is still 1.

## Time without a leader

| Option | Result |
| --- | --- |
| Reset the maximum when it is read | Rejected: a lost reply or a second reader loses the value. |
| A cumulative histogram with buckets of 100 ms | The difference of two samples gives the count and the maximum in between. Kept. |

The winner of an election counts from the old leader's silence, but at most one promise's duration of that, so a loop that notices late undercounts.
The coordinator therefore also sums the leaders of all nodes in each second of a failover. With 14 local nodes and 3,018 mostly idle shards, killing a region
left 2,348 leaders after 1 s and 3,018 after 2 s. The nodes reported the same 670 elections, the longest after 1,750 ms. So idle shards are covered.

On 24 nodes with capped links the two disagreed: the nodes reported at most 3,200 ms, but 327 of 50,018 shards had no leader after 5 s, and none after 6 s.
A voter restarts its count whenever its quorum is unresponsive, which is the likely cause. The report therefore also has `last_election_ms`, on the coordinator's clock.

## A starved run of `faults`

A trial of the failover report ran seed 209 with 12 nodes on 4 cores, partly while 960 other processes ran. It had no violation, but
211,222 errors and a canary gap of 55 s. On 8 cores at 22d1d5b, the same seed gave a `max_unavailable_ms` of 2,677.
