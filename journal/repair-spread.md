# How many nodes repair a failed one

**Problem.** Regions had the same slot map, so two machines held the other voters of a failed one, and sent 96% of its data. One machine sends 270 to 708 MB/s of cold copies, and two links
of 10 Gbit/s allow 2.4 TB in 19 minutes. The target was 25.

## Options

`NewInitialSlotMap` divides each node's share into ranges, and shifts each range by another distance in each region. One range is the former design.

`BenchmarkRepair` runs 72 nodes in virtual time. It scales links and the rate of each sender by 1/1,000, repairs 252 MB in 480 shards, and scales the time to 2.4 TB. The limit per sender is a model
of the measured rates, since virtual time charges nothing for disks or processors. There is no live traffic, and the 5 minutes of `repair_after_seconds` come on top.
`BenchmarkLargeCluster` counted the idle traffic with 246 nodes. `BenchmarkQuorumLoss` draws the machines that are down among 1,002, with 2 million shards.

| Ranges | Minutes at 270 MB/s | At 708 | Largest source | Peers | Idle messages, bytes per node and second | Two machines down: any quorum lost, shards if so | Five down |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 1 | 79.5, 79.6, 80.9 | 30.1 | 54% | 11 | 135, 3,261 | 0.39%, 2,976 | 3.9%, 3,031 |
| 2 | 41.1 | 21.2 | 28% | 15 | 183, 4,328 | 0.81%, 1,477 | 7.7%, 1,543 |
| 3 | 27.1 | 21.4 | 18% | 19 | 233, 5,466 | 1.2%, 1,001 | 11.5%, 1,047 |
| **4** | 22.7, 23.5, 22.9 | 21.1 | 15% | 23 | 280, 6,527 | 1.6%, 747 | 15%, 801 |
| 8 | 21.7 | 21.3 | 8% | 38 | 464, 10,660 | 3.2%, 373 | 28%, 427 |
| 12 | | | | | | 4.8%, 250 | 39%, 306 |

Four is the least that meets the target with the slower sources. Two failures that overlap lose a quorum four times as often, for a quarter of the shards. But they overlap less: with the delay, a shard has two voters
for at most 28 minutes instead of 85. So quorum losses are 1.3 times as frequent, and the expected number of stopped shards falls to a third. With the faster sources, the figures are 3 times and three quarters, and two ranges would be the better choice.
Beyond four, the links are the limit, and only the costs grow. I had expected to need 8 to 12.

Small regions get one range per four nodes, so that most pairs of their nodes still share no shard.
`TestLoadPerNodeInRegionsOfUnequalSize` has up to 34 peers, and its limit rose from 24 to 40.

Faster sources would keep one range, but each would need 800 MB/s while it is one of the last two voters of its shards. That was not built.

## Growth

I assumed that regions which grow alike keep aligned maps. With balancing they do not, since different sizes soon select different sources. `BenchmarkGrowth` grows six regions to 167 nodes.
It counts the mean and the most peers if every slot has replicas in all regions, where a map from `init` has 20 and 26.

| An added node takes | From 10, by 1 | From 10, by 16 | From 84, by 1 | From 84, by 16 | From 84 at once |
| --- | --- | --- | --- | --- | --- |
| The ends of the 12 largest shares | 86, 177 | 81, 170 | 64, 120 | 62, 132 | 61, 114 |
| The same, with other ties in each region | 86, 164 | 83, 162 | 64, 123 | 62, 125 | 61, 127 |
| **The slots of 12 that add the fewest peers** | 81, 118 | 46, 62 | 51, 78 | 40, 57 | 26, 40 |

Fewer sources gain little. With the second rule, 6 instead of 12 gave 69 peers instead of 85, but balancing then moved 33% of the bytes instead of 8%.
Growth by single nodes remains the worst case. Nothing merges ranges afterwards, and nothing spreads the map of an earlier release.
