# Memory budgets that follow one limit

**Problem.** Only the storage cache followed the cgroup. The fixed limits of client buffers, pending requests, subscriptions, published messages, change lists and imports added up to
2.4 GiB, so load that a node should refuse could kill it in a container of 1 GiB. The heap's growth between collections followed `--cache-mib`, so a small cache also made collections frequent.

| Option | Verdict |
| --- | --- |
| A field in each service's configuration | It needs ten fields through five layers, for a value that belongs to the process. |
| Budgets that detect the limit themselves | A seed of the simulator would then depend on its machine. |
| One pool from which all users reserve | A flood of one kind, such as subscriptions, would refuse all others. |
| A new flag for the limit | Development clusters could not pass it to earlier releases. `GOMEMLIMIT` already exists. |
| **A table of shares in `platform/memorybudget`, whose limit only `sunkv node` sets** | Chosen |

The shares add up to 64%. Most keep their former size as a maximum, so a node with 16 GiB has the same limits as before. The runtime's soft limit is 80%, because
the caches are outside the heap. The heap's growth is now at most 1 GiB instead of 2: [less garbage](reader-pool.md) makes collections rarer than they were even so.

## Result

Peak resident MiB of any node in `TestOverload -bounds -duration 7s`, with six nodes on 6 cores, one run each:

| Flood | Before | Limit of 21 GiB | Limit of 1 GiB |
| --- | --- | --- | --- |
| Large writes without a cap on the links | 896 | 858 | 592 |
| Small writes without a cap | 738 | 715 | 354 |
| Many shards | 548 | 594 | 257 |
| One shard, the worst of three | 264 | 279 | 199 |

500 connections that never read their replies of 7 MiB took 803 MiB under the limit of 1 GiB.

## What remains

- The limit was set by `GOMEMLIMIT`. No run used a real cgroup, which also counts the page cache and the sockets' buffers.
- The queues of each peer, the limits of each shard and the buffers of copies (96 MiB) are still fixed. They must hold the largest message or chunk.
- The state of replicas, about 12 KB each, is no budget. A node whose live heap reaches the soft limit spends up to half of its CPU time on collections.
