# A budget for the messages of placement

**Problem.** With 2,000 small shards per node and about 1 Mbit/s of each link, an arrival, wrong hints, a node's failure and a region's return each failed live requests for minutes.
Only the records of copies had a budget. [Flow control](../docs/internals/flow-control.md#the-message-budget) describes the result.

## What filled the links

I reproduced all four cases in virtual time, and counted the bytes of each kind of message. I used both the simulator's single queue per link, and a temporary model of `netemu`, in which connections take turns.
Rates are KB/s on the busiest link in the first 10 s. Failures are those of the first 30 s, at one seed.

| Case | Link | Largest kinds | Failed requests before | After |
| --- | --- | --- | --- | --- |
| Hints for 4,000 shards | 250 | Appends 105, snapshot requests 95, openings 46, prefetches 32 | 426 | 0 |
| Arrival at 5,000 shards | 250 | Snapshot requests 76, appends 73, replies 34, checksums 27 | 484 | 0 |
| Failure of one node | 250 | Pushes 61, appends 60, probes 44, replies 40, openings 33 | 8,113, without end | 120, for 1.1 s |
| Return of a region | 100 | Replies 76, probes 22, invitations 9, appends 9 | 12,412, without end | 3,397, for 9.5 s |

A learner of 1 KB costs its leader's link about 2 KB of messages.

## Attempts

The last column is the time of the last failed request after the region's return, over up to five seeds.

| Change | Result | Return |
| --- | --- | --- |
| A token bucket per peer, which yields from a delay of 100 ms | The first three cases pass. Forwarded reads keep 100 to 150 ms of queue, so failbacks starve. | Over 40 s |
| Also: reads that cannot be answered in time are not sent | Replies no longer exceed the links. | Over 33 s |
| Also: work for forwarded reads yields only from 250 ms | | 22 s |
| Also: inquiries and searches for leaders yield | Little, because they found the moments without a queue. | 20 to 26 s |
| Also: they yield for 2 s after a queue | Caches beside the returned replicas now doubled the replies from second 15. | 12 to 22 s |
| **Also: no cache beside a replica behind a queue** | | 9 to 13 s |

The first law lowered the rate by 0.7 every second of a queue, and raised it by 1.25 a second, or by 4 at first. Its queues reached 980 ms, because a step's messages follow its admission by up to three round trips.
One decrease per queue, sized by the queue's peak, with growth of 1.1 and 2.5, keeps them below 600 ms.

The budget replaced the limit on steps after a region's return, and the rule that a peer with late heartbeats gets no invitation.

## Cost

With links of 1 Gbit/s in virtual time, hints for 4,000 shards give all of them a lease after 7 s, as before. Without `link_mbit_s`, that takes about a second longer. [The scenarios](fix-costs-44e360f7.md) were timed later.

The real-process scripts of the four cases pass. On a machine with a load average of 100 to 300, four of their runs failed. In two, all 30 node leases expired within one interval, once on nearly idle links, which suggests stalls of the shared disk.
The other two lost 1 and 117 writes, and were not traced. Those three cases then passed once each on a memory file system.

## Leads from earlier runs

| Lead | Result in virtual time |
| --- | --- |
| [Idle shards had their last election after 8 to 10 s](cluster-runs.md), with 2,000 leaders and 1.16 Mbit/s per node | It takes 4.8 to 5.0 s on three seeds. The busiest link carries 405 KB meanwhile, which alone needs 2.8 s after the node lease's 1.5 s, so no pace meets 5 s on a link below about 0.9 Mbit/s. The real runs had more load, and their further seconds were not traced. |
| [Another election 3 s after a partitioned region returns](machine-failure.md#timing-elections) | Not reproduced on eight seeds, with 12 nodes, 600 shards and a partition of 20 s. |
| [A creation takes up to 3.8 s in a flood](bugs/routing/write_flood_starves_creation.md) | The slowest creation took 1.2 to 2.9 s on 55 seeds, and over 1.8 s on ten of them. A run of 64 seeds was ended before the other nine. |

## Not done

- Costs are constants per kind of work, and only the leader's links are measured. The feedback corrects the former.
- A failback after an expired node lease has no hold-down. It only waits for the queue.
