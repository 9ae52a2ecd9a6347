# A region's return

On 60 machines, the cluster overloaded for 40 s when a killed region came back at the peak ([scale.md](scale.md)). I reproduced that twice with the
same shards, load and link rate per node: in virtual time, which shows the links, and on 12 machines of 2 cores, which show the processors.
Every figure is from one run. I had blamed the 50,000 handoffs. They are simply the region's shards, and each node's limit on concurrent changes already paced them.

## Cause 1: all replicas caught up at once

In virtual time, with 8,000 replicas per returning node and 20 s of missed writes, the leaders offered the link 2.5 times its capacity. Its queue reached 2.2 s,
which is longer than a promise. Expired promises caused pre-votes, inquiries, probes and new grants for every shard, and those kept the queue full.
The rule that idle shards yield to congestion did not help: it learns of the queue a heartbeat later, and most shards were active.

| Option | Verdict |
| --- | --- |
| A queue of low priority in the link | Later appends of a shard would overtake its held ones, and be rejected. |
| A rate from `link_mbit_s` | The setting can be wrong or absent, and the other nodes' share is unknown. |
| Bytes reserved per follower until it has caught up | Every end of a leadership must release them. |
| **Rounds per peer, each ended by the echo of its last batch and sizing the next by its delay** | Kept. It needs no setting, and sees both event loops too. |

| `TestRegionReturnsAtPeak` | Longest queue | Expired promises | Failed writes | Local reads after 12 s |
| --- | --- | --- | --- | --- |
| Before, 6 nodes | 2.49 s | 5 | 136 | 0% |
| Now, 6 nodes | 0.30 s | 0 | 0 | 97.8% |
| Now, 60 nodes | 0.19 s | 0 | 0 | 97.9% |

A similar load on 60 nodes had a queue above 0.9 s for 8 s before, with 22 expired promises and 1,064 failed writes.

What went wrong on the way:

- Heartbeats must go before entries. Otherwise a replica that waits for its turn campaigns.
- Doubling each round, with a heartbeat counted at three times its size, overshot to 720 ms. Rounds now grow by half.
- Any response counted as the answer, so an old acknowledgement made the leader repeat appends that were still queued. Only a heartbeat's response follows all of them.
- A withheld append still counted as sent, so a busy shard's heartbeat was never due. The simulator's first seed found it: 8 s without a commit.
- One turn released a follower to Raft, which sends up to 8 MiB after the first acknowledgement. An existing overload test caught the 2 s queue, after I had
  committed. A long run of entries now goes in one append per turn. In that test's flood, 4 seeds complete 1,880 to 2,260 writes, against 190 to 405 at the start.
  The simulator's logs are too short for this path, so I also ran 800 seeds with turns of a few hundred bytes: none failed.

Still unpaced: a follower that lags without its node having been silent, and a new leader's follower whose log ends before the leader's first entry.

## Cause 2: every node assumed the whole link for its forwarded reads

A read window started at 75% of the link and grew while unused. Ten nodes that forward at once then have 7.5 times the link's bandwidth-delay product in flight.
In the first full second, forwarded reads offered 58% of the link with 10 nodes per region, and 17% with 2. The window now starts at the node's share.
I did not measure this change alone under a return.

## Cause 3: the load generator took the node's processors

On the machines, the neighbor region that had taken over the shards was at its own peak. Its loops stalled for 1.5 s, and requests piled up, each on its own connection.
The generator closed every idle connection beyond 512. From then until the end of the run it used 1.3 to 1.5 of the 2 cores, three quarters of the machine's time
was in the kernel, and the node got 0.3 cores. I take that for `connect` searching among ports in TIME_WAIT; I have no kernel profile. The generator now keeps its
connections and resets those that it closes. It also dialed a dead node for every request, at 0.6 cores; now 0.25.

## Cause 4: one starved node made every node plan all its shards, again and again

Each change of any node's health made every node plan all its shards and review all its demand. While one region flapped, the loops of a node with 50 requests/s
were busy for 25% to 75% of the time, with 35% of the samples in planning, and those of other nodes for 80% to 100%. Such a review is now spread over time, starts at most once per
500 µs per shard, and only for a node that the plans depend on.

Causes 3 and 4 need no fault, only a stall of a second on one machine, and they reach every region. That fits the stalls of 7 to 11 s on 60 machines, but
I did not see those again: before the kill, the longest delay of a loop on 12 machines was 0.55 s.

## Together, on 12 machines

Frankfurt is killed at 13:55 for 20 s. The second run also has the other changes of that hour, admission control among them.

| | Before | After |
| --- | --- | --- |
| Expired promises; 10 are the kill itself | 233 | 10 |
| Failed requests in virginia | 165,000 | 1 |
| Virginia's first node at the end, 60 s after the return | No leader, 100% slow reads | Normal |
| Frankfurt refuses reads for | 15 s | 21 and 27 s, by node |
| Longest time without a canary's write | not reported | 7.5 s for writers in frankfurt, from the start of its processes; 3.2 s elsewhere |
| Violations | not checked | 0 in 3,018 shards |

Frankfurt's refusals got longer. Before, virginia's collapse sent its shards to two other regions, so frankfurt read over more links. Now 38,000 requests fail with a retryable error:
its clients ask for about 1.4 MB/s per node, and the link to the leaders carries 0.5, catch-up included. Taking clients back only after the catch-up would avoid
that, but needs a readiness signal that they follow.

## Busiest first

The next goal was no refused read 5 s after the restart. A count of each message kind on the link showed half of it carrying entries that nobody waited for.
`TestRegionReturnsAtPeak` on 6 nodes, each row on top of the last:

| Change | Last refused read, by seed |
| --- | --- |
| Before | 10.7 s |
| [Failback](machine-failure.md) | 8.4 s |
| A shard's first replies are estimated from the link's mean | 6.0 s |
| Followers of shards with forwarded reads precede the heartbeats | 6.7 s, but 14% instead of 2% local reads in the third second |
| Steps wait in order of their remote reads | 5.5 to 7.5 s |
| Other followers yield for up to 10 s | 4.4 to 5.1 s |
| Reads may queue for 5 s instead of 1 s; rounds count only bytes in flight | 4.3 to 4.4 s |
| A queued read runs locally if the lease has arrived | 3.7 to 4.4 s |

- Yielding exposed an old fault: a trickle of turns grew the round without loading the link, and the next burst queued for 667 ms.
- Restarted idle replicas sent 1,600 pre-votes a second. Delaying them (fcd364a) gave 4.1 to 4.4 s against 4.3 to 4.4 s, so I removed it.
- On 60 nodes, the longer queue first made it worse: 5.1 s became 6.4 s. That led to the last row, with which seeds 1 and 2 give 4.86 and 4.65 s.
- `TestMachineReturnsAtPeak` refuses no read on 60 nodes. On 12 it did for 8.7 s after the failure: half a region adds learners, whose messages fill the link.
