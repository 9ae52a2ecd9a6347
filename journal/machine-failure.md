# A machine fails at the peak

**Problem.** The shards of a failed machine were read remotely until the repair timeout of 5 minutes. After a restart, the failover counted as a handoff,
so leaders stayed away for 30 minutes. At 0cdcc34, `faults` had 8.3% slow arrival reads and refused 1.4% of its requests.

## What the slow reads were

I expected the killed machine to dominate. That was wrong. At b0fd3e1, seed 7102:

| Fault | Slow arrival reads, of 4,546 | Refused, of 38,976 |
| --- | --- | --- |
| One-way partition between the leader and the arriving region, 12 s | 3,336 | about 0 |
| One machine killed for 10 s | about 130 | 3,856 |
| One machine rolled back, then its neighbor wiped | about 700 | about 35,000 |

## Changes

- **Substitute learners.** The node that takes a silent owner's clients also tracks their demand, and after 1 s gets a learner with a lease. It inherits the slot if
  the owner is lost. A second plan, with the region taken as healthy, decides whether the lease pays. These copies compete with arrivals by reads per byte, and never skip
  staging, since final passes go in order of arrival. Meanwhile the other remaining voter reads too: writes need it anyway, and it adds a link.
- **Failback.** The leader plans as if the failed region still led. Waiving the 30 minutes instead would have left idle shards away, and those at their daily limit.
  The hold-down doubles only after a failure that could have cost leaders, so a node that flaps every second does not reach 10 minutes at once.
  With 15 s between crashes, leadership returns at most twice in ten restarts.
- **The read window** took each shard's replies for 2 KiB until it had seen many. With thousands of shards, it carried about 300 reads a second on a link that fits 1,000.
- **Broken links.** Gossip already says who does not hear whom. A report that no majority confirms within 750 ms makes a third voter lead. Every node derives the same
  rule, so the new leader does not hand back. Only counterparts report, so regions of unequal size are covered in part.
- **Orphans as retained copies.** [erasure.md](erasure.md) rejected this, because an accepted loss reuses indexes. A waiver reaches a node before any entry that depends on it,
  so a leader without waivers has every committed entry. The orphan is converted only after the usual confirmation. After any `accept-loss`, copies are whole again.
  A random id per term in the applied state would lift that limit, at a cost to every write; I did not build it.

Seed 7102, one run each, 12 nodes on one AMD EPYC virtual machine of 7 cores (the first row: 4). Each row also has that time's unrelated commits.

| | Slow arrival reads | Refused | Slow reads |
| --- | --- | --- | --- |
| b0fd3e1 | 7.3% | 2.66% | 7.6% |
| Substitutes, failback, read window | 5.9% | 1.19% | 7.0% |
| Also broken links, orphans and the [order of a return](region-return.md#busiest-first) | 0.70% | 0.45% | 2.7% |

The faults are apart in time, which separates the gains. Broken links: 3,365 to 222 slow arrival reads in the partition. Orphans: 5,416 to 2,269 refusals
after the rollback, and 9,663 to 2,269 after the wipe, which no longer overlaps it. The killed machine: 3,856 to 2,439 refusals. Substitutes alone were not measured
here; links of 3.6 Mbit/s copy little in 10 s. A run of seed 7101 on 4 cores lacked CPU (30% slow reads) and was discarded.

## Second holders

`second_holder_share` keeps substitutes with leases before any failure, copied within the region. Fresh seeds 8201, 8202 and 8203, one run each on 7 cores:

| | Slow arrival reads | Refused | Slow reads | `max_unavailable_ms` | `stored_copies` | The same before the first outage |
| --- | --- | --- | --- | --- | --- | --- |
| Before (a7d9e48) | 3.83, 5.31, 4.88% | 1.19, 1.52, 1.46% | 4.5, 4.6, 4.7% | 2,859, 2,705, 2,823 | 3.25, 3.28, 3.30 | |
| **Share 0** | 0.60, 1.08, 2.04% | 0.31, 0.35, 0.41% | 1.9, 1.8, 2.6% | 2,746, 2,743, 2,751 | 3.28, 3.31, 3.32 | 3.25, 3.27, 3.29 |
| Share 0.1 | 0.91, 1.00, 0.68% | 0.13, 0.18, 0.11% | 1.2, 1.0, 0.8% | 2,600, 3,091, 2,631 | 3.63, 3.65, 3.66 | 3.36, 3.38, 3.42 |

No run had a violation. The last two rows are c55a35f before its rebase. Second holders cut refusals by half or more, but the arrival reads gain clearly on only one seed.
They exceed the limit of 3.5 stored copies, in a scenario that loses half of a region three times in two days; a production machine is 1/160 of one. So the default is 0.
The cost is three times the share. I attribute that to the retained copies of former second holders, and did not verify it. Deleting those would be the next step.

## Timing elections

`last_election_ms` was the end of a sample. Nodes now report the age of their last election other than a handoff or a creation, and `bench` subtracts it from the arrival of the reply.
That needs no synchronized clocks, and errs late by the reply's delay. With share 0, every outage above ends its elections after 1.9 to 2.8 s. About half of all runs have
another election some 3 s after a partitioned region returns, also before these changes; I did not find the cause. `last_outage_election_ms` leaves those out.
