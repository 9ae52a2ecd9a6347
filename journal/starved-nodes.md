# Three observations from starved machines, repeated on one

**Problem.** Three earlier runs had failures that nobody traced, and their logs are gone. These runs tried to reproduce each on one shared machine, at load averages of 50 to 180.
The code was `4dc9f346` or a few commits later. Each row is one run. None showed a defect, so nothing was changed, and none proves the cause of the original.

## Failed requests at a node's peak

With TLS and 32% of steal time, [1,434 requests had failed](node-targets.md), starting with a write that timed out.
`Mix/cached -tls` ran its peak for 15 s on four cores. Signals stopped each of its four nodes for 32% of the time, in pauses of random length.

| Longest pause | Requests a second | Write p99, ms | Failed requests | Expired node leases |
| --- | --- | --- | --- | --- |
| None | 25,000 | 430 | 0 | 0 |
| 30 ms | 17,200 | 582 | 0 | 0 |
| 300 ms | 19,200 | 967 | 0 | 0 |
| 1.5 s | 12,800 | 2,425 | 9,180 | 18 |

The share of stolen time alone fails nothing. Pauses that outlast a node lease do, and the first error was again a write that timed out.
The load has 3,000 connections, so one stall beyond the command deadline can fail that many requests. No reply was wrong.

## Creations on starved nodes

With 480 starved nodes, [one catalog shard had timed out for 2 minutes](scale.md), and three nodes had 122 to 223 peers.
In virtual time, each node had one client that created shards for 30 s. Every node was paused for half of the time. That models stalls, but not the cost of a message.

| Nodes | Longest pause | Creations | Longest time without one in any catalog shard | Most peers |
| --- | --- | --- | --- | --- |
| 96 | None | 5,673 | 0.9 s | 25 |
| 96 | 0.6 s | 1,686 | 2.6 s | 35 |
| 96 | 1.5 s | 417 | 13.0 s | 43 |
| 480 | 1.5 s | 2,283 | 12.4 s | 43 |

Neither the stall nor the peers grow with the cluster. Then 288 clients created shards on 36 real nodes, whose cores changed during the run:

| Shared cores | Seconds | Creations a second | Slowest creation, with its retries |
| --- | --- | --- | --- |
| 4 | 15 | 136 | 4.3 s |
| 2 | 32 | 189 | 5.2 s |
| 1 | 68 | 85, falling to 50 | 41 s |
| 4 | First 18 | 164 | 45.5 s |
| 4 | Next 15 | 216 | 2.3 s |

Starved nodes delay some creations for as long as they are starved. The delays ended while the clients continued, unlike in the original.

## Errors without a fault, and shards without a leader

On 480 machines, [41 requests had failed in two bursts, and 292 shards had no leader](cluster-runs.md) 12 minutes after a region's failure. Some of those machines had lost minutes to steal time.

One of 12 real nodes was paused under about 450 writes a second. Pauses of 0.3 to 1 s failed no request, and those of 1.5, 2 and 3 s failed 3, 5 and 6. One machine's stall thus gives such a burst.

In virtual time, one of six regions failed, and the demand for 1,200 shards moved every 150 s. Of 8,400 samples in the next 14 minutes, 331 had a voter without a leader, and some did in every minute.
No voter was without one for longer than a handoff takes, and no request failed. So handoffs alone give such a sample. `overdue_leader_count` excludes them.
