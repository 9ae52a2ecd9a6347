# Spreading members, settings and health

## Problem

Every node needs the members, the settings, the silent nodes and the round trip matrix within a second or two, at 1,000 nodes, without polling the catalog and
with a load per node that does not grow.

## Options

- **SWIM-style suspicion with refutation.** With one link between two regions cut, one side would keep accusing and the accused would keep refuting through a third
  region. It also cannot say how many regions agree, which repair and the disk guard need. Not built.
- **Link-state reports** (chosen). Each node floods the list of its silent neighbors when that changes. Everyone counts the same reports, by region. Exchanges are
  acknowledged, so an idle cluster sends only a version every 10 s.

Only the leader of the cluster shard declares a node lost, and only on the reports of a majority of regions. Its own heartbeats are not enough: one cut link
would then start a rebuild.

## Measured (virtual time, `TestLoadPerNodeIsFlatInClusterSize`)

| version | nodes | most peers | sent per node | setting spreads | region suspected |
| --- | --- | --- | --- | --- | --- |
| first | 60 | 59 | 4,496 B/s | 160 ms | 690 ms |
| first | 600 | 599 | 4,791 B/s | 200 ms | 680 ms |
| final | 60 | 11 | 3,229 B/s | 160 ms | 640 ms |
| final | 600 | 11 | 3,246 B/s | 200 ms | 570 ms |

In the first version, each new node read the catalog once before it became ready. The router watches every node that it sends to, so the cluster shard's leader
became a peer of the whole cluster for 30 s. Now that leader writes version 2 when it is elected, and gossip tells the others that the catalog works.

The same effect remains for the leaders of the record shards: each is a peer of every node that has created a shard, or read a missing one, in the last 30 s.
[catalog-creation.md](catalog-creation.md#record-shards-by-slot) has how that ended.

## Nodes that keep falling silent

The table above is for an idle cluster and one failure. Under load some node is always late, and each change of a report goes to every node over every edge.

| Virtual time, 655 nodes, five pauses of 1 s a second | Gossip messages per node and second, sent and received | All bytes sent per node |
| --- | --- | --- |
| An exchange every 10 ms | 1,264 | 39 KB/s |
| 8 exchanges in a row, then 4 a second; and 10 relays per region (not measured apart) | 139 | 16 KB/s |

A longer batch delay was rejected by arithmetic: it slows a region's failure at every hop, while a burst leaves that fast.

**That was not enough.** 960 processes on a shared machine, which got 1.7% of a core each, were not ready after 100 s. Round trips were 3 to 5 s, one sampled node
suspected 700 others and had sent 3.4 MB within its region, and over half of its allocations were reports and views. The exchanges were bounded, but not the reports in them.
Now a node that has reported often reports only long silences. Delaying every report was the alternative, but a late retraction sends clients to a substitute. Views are also spaced
by the cluster's size. With all of 120 nodes paused most of the time, gossip fell from 25.5 to 5.4 KB/s per node (`TestOverloadOfAllNodesCausesLittleGossip`).
The price of all these limits: 600 nodes suspect a failed region after 1.07 s instead of 0.57 s. Failover uses a node's own heartbeats, and did not change.

## Before init

Each waiting node opened a connection to every join address up to four times a second: 2,080 messages a second at a join address with 655 nodes. The reply now names a delay, which leaves 240.

## 960 processes, again

`BenchmarkIdleCluster` with 100 shards per node, one run each, on 32 otherwise idle cores with `GOMAXPROCS=1`, `GOGC=100`, data in memory and no delays. Cells are the mean and the busiest node.
The failed run had 2 processors per process, the default collector and a busy machine, so this does not show how much the damping contributed.

| Nodes | Ready after | Peers | Heartbeats, B/s | Catalog operations during creation | Link budget messages received per second |
| --- | --- | --- | --- | --- | --- |
| 96 | 2.7 s | 11, 11 | 3,777, 3,865 | 267, 613 | 1.6, 14.9 |
| 960 | 9.1 s | 11, 11 | 3,793, 3,936 | 300, 630 | 1.8, 17.1 |

One figure is not flat: the most open files of a node went from 236 to 1,966. That fits two connections from each node to a join address, which close after 5 idle minutes.
