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
That was not measured at scale.
