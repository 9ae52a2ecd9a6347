# Reads at a node without the replica

**Problem.** Behind a load balancer, nearly every request arrives at a node without the replica. Three things sent its reads to other regions although its own had a reader:

1. Its cached route was older than the reader. 40 of 40 first reads took about 260 ms.
2. Without a route, it probed the slot's owner in every region, and the catalog. The cache holds 65,536 shards, and a wave has 150,000.
3. It assumed a round trip of 300 ms for a node of its region without heartbeats, and so preferred the remote leader. Regions of a few nodes hide this.

**Decision.** Before a read or a search leaves the region, the node asks the slot's local owner for its route, and waits for at most 50 ms. A neighbor without a measurement is the nearest reader.
On processes, 0 of 40 first reads with an outdated route exceeded 100 ms. Their median was 0.5 ms, and 0.3 ms without a route.
A read that must leave the region pays one local round trip, at most twice a second per shard.

| Other option | Verdict |
| --- | --- |
| Send the read itself to the owner first. | A prototype had medians of 2 to 3 ms. It saves a local round trip, but needs a route, and an unnoticed failure of the owner costs an attempt's timeout of 800 ms. |
| Probe the owner, and send the read to the leader meanwhile. | Not built. Every node would send one needless read across a link per shard and move. |
| Announce each new reader to its region. | Not built. That is 25 million notices per wave at 167 nodes, mostly for routes that are not cached. |

**Side effect.** The changed timing exposed an older race: a node that had just joined became a shard's first leader before its peers had opened contact, and that write took 1.2 s.
It occurred for 3 of 40 start times without the probe, and 4 of 40 with it. A new member now leads no new shard for 400 ms: 0 of 40, with the slowest write at 0.53 s instead of 0.41 s.

## Demand of merged reads

A connection's forwarded reads share one request, which counted as one read, while local ones counted singly. Half of the reads could be remote while the dashboard showed 97.8% local.
A request now carries its number of reads, less those that an earlier request included. A read that is sent as a write, because a write follows it, still counts as a write: no lease would serve it.
