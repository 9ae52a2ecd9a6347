# Reservations for stopping nodes

**Problem.** `/readyz/stop` only probes. Two nodes both got 200, and with both stopped, 30 of 30 shards refused writes. So the manual allowed one node at a time, which is an estimated 2 to 3 hours for 1,000 nodes.

| Option | Verdict |
| --- | --- |
| One lock for the cluster | It is safe, but as slow as before. |
| Any nodes that share no shard | Not built. The planner moves voters between regions all day, so two nodes can begin to share a shard after the check. |
| **Any nodes of one zone, or a third of one region** | Chosen. A shard has one voter per region whatever moves, and the region keeps two thirds of its capacity. Six regions of three zones need 18 steps. |
| Keep the reservations in the cluster state | Not built. Each would be gossiped to all nodes and stored there. One record of the cluster shard, changed by compare-and-set, reaches only its voters. |

A reservation is stored before its nodes are checked. It only has to last until they stop, because any later check sees them as stopping, silent or behind. An expiry is therefore safe for a node that is still down.
A request whose check fails deletes only its own reservation, since another tool may hold one for the same node.

**Result.** In `TestConcurrentToolsRestartAllZones`, 18 tools compete, and each stops its zone for 10 s while 30 shards are written. With `-nodes-per-region 167`, 1,002 nodes restarted in 4.6 minutes of virtual time, and no write failed.
That is one run, with almost no replicas and no cost for a start. With the 8.6 s that a process with 6,000 replicas needs for a restart, and the full 20 s of a drain, the estimate is 13 minutes.
