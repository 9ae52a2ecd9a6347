# Routing

The problem: any node must get any request to the right replica, in order and at most once, over capped links, with no
per-shard routing table, and must reach a new leader within the 5 s promise. Figures are from the virtual-time tests in
`internal/router` unless stated. Options without figures were rejected by reasoning and not built.

## Finding a leader

| Option | Result |
| --- | --- |
| Send the request itself to every slot owner on a cache miss | Saves one round trip once per node and shard. Rejected: it multiplies payloads on the scarcest links, and one silent owner turns every failure of that write into an unknown outcome. |
| Poll the voters during a failover | About 10 messages a second per waiting shard, just when links are busiest, and still late by half an interval. |
| **Probe, and let the replica hold its reply until it knows a newer leader** | One message per 400 ms, and the news leaves the moment that it exists. |

Wrong guess: a term has one leader, so a route needs replacing only for a higher term. A leader that hands off names the
candidate as the leader before it has won, and another voter can win that term. 3 of 3,000 simulator seeds showed two
reported leaders in one term; a node that had cached the loser would have ignored the winner for the whole term. The later
report now wins within a term.

## One hop, or two

One hop was the plan. But a link cut between a node and a healthy leader causes no election, so that node's writes
would fail for as long as the cut lasts. Attempts now go through a member that reports the leader as responsive. The
relay is stateless, and applies the same duplicate filter as the leader.

The first version kept the relay per shard, and left a write that had taken the cut link to its timeout. In one simulator
seed the relay was known after 1.2 s and was not used by that write, and the shard's first write took 5.04 s. The relay is
now kept per leader node, and a change of path sends the pipeline again at once.

## Repeating writes

- **What to repeat.** Only the refused write, or it and all later ones. Later ones name it as their predecessor, so
  they are certain to be refused too. Repeating them one refusal at a time makes every new write fail once, for as long as
  the load lasts. The router repeats them all.
- **When.** `QueuedBytes` cannot tell whether one particular write is still queued, because Raft shares its class. A probe
  through the same queue can: when its reply arrives, the write has arrived or is lost. That costs one round trip after a
  timeout. A write of 700 KB on a 4 Mbit/s link outlasts its timeout and is still sent once.
- **Duplicates.** A refusal must be final, or `ErrUnavailable` is a lie. The receiver keeps the highest attempt id per boot
  and drops anything lower. A bitmap would also accept overtaken attempts, but TCP reorders only across connection
  failures. Without the filter, the simulator finds a wrong answer within 400 seeds.

## Bounding what is forwarded

24 Mbit/s of 1,000-byte reads offered to a 7 Mbit/s link with a round trip of 200 ms. Each cell has the figure for a correct
`link_mbit_s`, then for one that is twice too high.

| Version | Longest queue on the link | Utilization | Latency of a served read |
| --- | --- | --- | --- |
| Window, first estimate of a reply 512 B | 216 ms, 432 ms | 0.76, 0.94 | not measured |
| First estimate 2,048 B; 512 reads may wait | 61 ms, 122 ms | 0.76, 0.97 | 1,000 ms, 844 ms |
| **A queue that has lasted 1 s shrinks to half a window** | 61 ms, 122 ms | 0.73, 0.95 | 327 ms, 350 ms |

The second version's flaw showed on real processes: after a node failed, the reads that were served had a median of
0.8 to 2 s, because the allowance for bursts had become a standing queue. Counting that wait as distance also lets reads
overflow to a second lease holder: 8 Mbit/s of reads over two 7 Mbit/s links went from refusals to none.

Wrong guess: forwarded writes need no bound beyond admission, since they have priority. Classes have separate connections
but share the link's queue. A pipeline of 2,000 writes of 8 KB on the same link:

| Version | Longest queue on the link | Applied by the deadline | Unknown outcomes |
| --- | --- | --- | --- |
| Admission only | 18.4 s | 237 | 1,777 |
| **Held back while 256 KiB or two windows are queued** | 0.30 s | 260 | 33 |

## Cost

`go test ./internal/router -bench Write -cpu 1`, 300-byte writes in pipelines of 64, on a busy AMD EPYC machine, three runs.
The times include the fake replica and the virtual network.

| Write | Time | Sent |
| --- | --- | --- |
| Local | 1.0 to 1.1 µs | nothing |
| Forwarded, both nodes | 2.8 to 3.9 µs | 354 B, including 8 B of framing |

There is one timer per shard and none per request, one `Post` per batch of submissions, and a route in a reply only when it
has changed. Batching attempts into one message would save about 20 B each, and was not built.

## Random nodes during a failover

An election takes three rounds of probes, and the third asked 16 random nodes, drawn for each shard. When a region of 160 among 655 nodes failed in virtual time, a node
exchanged messages with 151 others on average, and up to 497. Now the first eight rounds ask no random node while replicas answer, and a node draws one sample a second: 15 and 36.
The two parts were not measured apart. All 65,500 writes succeeded after 2.0 s either way.
