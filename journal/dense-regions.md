# Failure and return of a region with 20,000 leaders per node

**Problem.** At `3fe0432`, with 120,000 shards on six nodes, the last election came 4.96 s after a region failed during its handoffs. At a region's return, a request took 5.6 s. The targets are 4 s and 5 s.

## Runs

All runs but the last had 8 cores of a shared virtual machine, data directories in memory, and 3,000 requests a second. Each row is one run. `TestDenseRegions` keeps the case.
It differs from the separate program, written by a model, that gave the figures above: it reads and writes streams instead of counters, records a history, and does not limit each node to three threads and 64 MiB of cache.

| Run | Last election, plain failure | During handoffs | Slowest request at the return |
| --- | --- | --- | --- |
| The separate program at `39e7e978`, 2% to 9% steal | 3.58 s | 3.48 s | 4.54 s |
| `TestDenseRegions` before the change below, load not recorded | 4.59 s | 5.55 s | 7.49 s |
| The same after it, at a load average of over 100 on 32 cores | 14.7 s | 12.1 s | 25.5 s |
| The same at `8e6307fd`, on all 32 cores of the idle machine | 3.20 s | 3.15 s | 4.50 s |

The second run checked 469,746 operations without a violation. The third shows only that processor time decides; it was ended before its check.
So the targets held in two runs of four, including the only one on an idle machine. That one checked 253,856 operations without a violation, but only 2,528 of its 19,432 shards were in a handoff at the kill.

## What limits a failover

The first 1.5 s are the node lease. The rest is work on the event loops of the two remaining voters: all nodes together used 0.55 to 0.62 ms of CPU time per election, load included.
In a profile of the overloaded run, `Replica.Process` took about a third of a voter's loop, and no function below it stood out. Nothing was changed here. Replicas on several loops would be the next step.

## What limits a return

In the first run, the process needed about 4 s before it served its listeners, which is nearly all of the slowest request. In the second, a profile of its first 4 s had 1.7 s of log replay and 2.0 s of loading replicas, both on one thread.

The table has the user CPU time from the start until all services exist, with about 60,000 replicas. The variants alternated on copies of one data directory, on the overloaded machine.

| Variant | Seconds | Verdict |
| --- | --- | --- |
| Five point lookups per replica | 6.89, 6.54, 6.01 | |
| **The scan that finds the replicas also keeps their records** | 4.22, 4.23, 4.03 | Kept. It holds a copy of those records until all replicas are loaded. |
| The replay also merges log records into sorted batches with the last write of each key | 4.10, 3.86, 4.03 | Not kept. |

Wrong guess: that the merge would remove most of the replay, since memtable insertion dominated its profile. Opening the store took 0.52 to 0.56 s with it, and 0.44 to 0.47 s without. On another directory it was 0.59 to 1.17 s against 0.88 to 1.33 s.

Of the remaining load, Raft's constructor takes 32%, one Pebble iterator per log 31%, and the index of names 12%. Loading on first use was not built.

## Failed attempt: loading in parallel

After `4dc9f346`, workers decoded the records, read the logs and constructed Raft for 512 replicas at a time. One thread then registered the replicas and their peers.
`TestDenseRegions` ran with all six nodes and its clients on a few cores of a machine with a load average of 50 to 190. The variants alternated, and no history had a violation.

| Shards, cores | Workers | Their part of the load, s | Slowest request at the return, s | Last election of each failure, s |
| --- | --- | --- | --- | --- |
| 60,000, 4 | 1 | 1.17; 0.84 | 3.19; 2.24 | 4.1, 5.1; 3.7, 3.5 |
| | 4 | 0.79; 1.05 | 3.15; 2.89 | 4.6, 3.9; 3.4, 3.7 |
| 120,000, 4 | 1 | 1.32 | 3.73 | 4.1, 4.7 |
| | 4 | 0.75 | 2.91 | 4.4, 4.4 |
| 120,000, 2 | 1 | 2.21 | 6.31 | 6.0, 11.3 |
| | 2 | 1.65 | 5.96 | 8.8, 6.1 |

It saves at most 0.6 s of the load, and the only case that misses the bound still misses it. That case lacks free processors, which more threads cannot replace, and the elections do not involve the load at all. It was not kept.
Several event loops would need free processors too (reasoned, not built).

## A replaced leader of the cluster shard

Simulator seed 7400212220 left a node unready until its run ended. The node had briefly run on an empty volume, and that new id replaced its own. Back on its intact disk and at another address, it won the election of `}cluster`.
A replaced node that restarts has no gossip neighbors, so it took its stopped successor for alive, and refused the edit for its own readmission.
A member now commits an edit itself while the leader is unlisted, which is safe because each write is a compare-and-set. `TestReplacedLeaderOfClusterShardIsReadmitted` failed before that.
Such a leader still declares no node lost until it is readmitted or has lost the leadership.
