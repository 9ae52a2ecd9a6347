# Creating a shard with one catalog write

## Problem

The first write to a shard creates it, and has 2.5 s for the lookup, the catalog, an election and the write itself, over round trips of up to 250 ms. Two
first writers must end up in one Raft group.

## Options

1. **Two writes**: a record goes from `creating` to `created` before the first client write, and only `creating` may start a group. This prevents a second group
   from starting on the first configuration after the shard has moved away. It adds a catalog round trip and a commit, by estimate 300 to 500 ms from a far
   region, and a state in which a crashed creator leaves the record. Not built.
2. **One write** (chosen). Starting a first configuration again is harmless:
   - A node that has the replica ignores the request.
   - A node that had it has a permanent tombstone, and refuses.
   - A node whose disk was wiped or rolled back has another id, and is not in the configuration.
   - A first voter that never started its replica may start it late. It is then a lagging member, and the shard could only have moved on through a majority of the
     first voters, which each have a replica or a tombstone. The late one cannot find a quorum of empty replicas.

The price is that tombstones can never be collected.

**What this argument missed.** It shows that starting twice is harmless, and not that anyone starts the shard at all. The black-box check killed all nodes 0.4 s
after a first write, between the record and the replicas. Nobody touched that name while two of its first voters lost their disks, minutes apart. A shard without
replicas has no leader to repair it, so the name stayed unavailable for good. No acknowledged data was lost. Options were the second write after all, on every
first write's path; scanning all records whenever a node is lost; or a queue. The creating entry now also appends the name to a queue in the record shard. Its
leader asks the first voters to start, in pages of 128, and removes the names that a majority has started. That costs one record, and no latency.

The state machine is one rule: store a record if its version is higher than the stored one, and return what is stored. Creation writes version 1, a drop writes
an empty record one version later, and the members and settings use the same rule. An alternative was to apply joins and removals inside the state machine. That
avoids retries, but makes every replica's result depend on the slot algorithm of its binary.

The 10 s of that queue apply only to a shard that nobody asks for. With the creator killed at 36 different moments and places, another region's write succeeded after 1.2 to 2.8 s
(`TestRequestedShardServesWithinFiveSecondsOfItsCreatorsCrash`). The docs had listed this as an exception to the 5 s, and no change was needed.

**Shards without any voter.** Only the catalog still knows of one, so only it can report it. Comparing the number of records with the number of leaders is cheap, but races with every handoff and names no shard.
A continuous scan would cost an idle cluster traffic. A shard has voters in three regions, so the record shards' leaders scan only once nodes of three regions have been lost, and again after each further loss. They
ask the slots' owners, and then all nodes about what is left. A shard counts when two scans in a row miss it, which excludes one that is being created. The scan was not measured on a large catalog.

## Measured (virtual time, six regions, 60 to 250 ms, three record shards)

2,000 simultaneous first writes to 1,000 shards, most of them raced from two regions: the last finished after 1.19 s, and no replica belonged to a losing
configuration (`TestConcurrentCreationsAgreeAndAreListed`). Virtual time charges no CPU, so this is the protocol's latency alone.

## Init

The catalog cannot choose its own first configuration. `init` runs single-decree Paxos, with every node that can be reached by following join addresses as the
quorum. A majority of the join addresses would tolerate a missing node, but two majorities of different lists need not intersect.

The randomized test of concurrent inits (30 seeds, with loss and a restart) still passed when the proposer ignored earlier accepted records, because gossip
spreads the first record within one round trip. `TestSecondInitFinishesFirst` isolates the first proposer at the right moment, and fails on that mutation.

## Record shards by slot

Records were spread over 16 shards by a hash of the name. So every node connected to every leader, and each leader's confirmations went to every node.

| Virtual time, 655 nodes, 100 creations each | Nodes that the busiest one exchanges messages with | Its messages per second | Confirmations |
| --- | --- | --- | --- |
| 16 shards, by hash | 654 | 22,084 | still running after 10 s |
| 160 shards, by slot range, with [ranges in the map](slot-map.md#regions-of-unequal-size) | 35 | 6,851 | done within 10 s |

More shards by hash would have spread the work, and kept the connections. A record shard must be placed by the slots that it covers. A special case in the slot function would
reach `CLUSTER KEYSLOT`, so `init` searches for names that hash into each range instead. The number of record shards still does not grow after `init`.

I missed that this changes the stored format: an older directory opened, and its records were not found. `TestStoredFormats` caught it, and the format's version is now 2.

Not built: skipping the probes that precede a creation. They are 10 of its about 16 routing messages, but existing shards need them while the catalog is down.
