# The slot map as a function of positions

## Problem

The map must be balanced, move little when a node joins or fails, and be aligned across regions: a node's peers are the nodes that own its slots elsewhere, and
each peer costs heartbeats.

## Options

- **Equal contiguous ranges.** Perfect balance and two or three peers per region, but a join moves about half of all slots. Not built.
- **Rendezvous hashing per slot.** Minimal movement, but about 16,000 ranges in `CLUSTER SLOTS`, and a lost node's slots scatter over the region. Not built.
- **A stored map that is edited at each change.** Regions with different histories drift apart, and a returning node does not get its own slots back. Not built.
- **Positions with a bounded fan-out** (chosen). Position n levels its share with the k largest ones, and a vacant position is divided among k substitutes.

| k | largest share / mean at 3, 10, 167 nodes | ranges at 167 | most peers in a region of 100 nodes against one of 167 | largest / mean after one loss at 167 |
| --- | --- | --- | --- | --- |
| 1 | 1.50, 1.25, 1.30 | 167 | 3 | 1.30 |
| 4 | 1.00, 1.05, 1.13 | 641 | 6 | 1.20 |
| 8 | 1.00, 1.11, 1.06 | 1,237 | 11 | 1.18 |
| **12** | 1.00, 1.00, 1.04 | 1,764 | 16 | 1.12 |
| 16 | 1.00, 1.00, 1.03 | 2,290 | 24 | 1.07 |
| unbounded | 1.00, 1.00, 1.87 | 8,819 | 100 | 1.85 |

Regions of equal size have one peer per region for every k. The first choice was 8, until the balance test showed its worst case, 11% too much, at exactly ten
nodes per region, which is a likely size. The unbounded variant was expected to balance best; it is the worst at 167 nodes, because each source should give less
than one slot and the rounding adds up.

Since the map is computed, the cluster state is only a list of members, and gossip sends only the members that changed.

## Regions of unequal size

The fourth column is per pair of regions, and I had not added it up. With regions of 105, 65, 95, 160, 150 and 80 nodes and 65,500 shards, in virtual time
(`TestLoadPerNodeInRegionsOfUnequalSize`):

| Map | Peers, mean | Most | Idle messages per second at the busiest node |
| --- | --- | --- | --- |
| Grown from one position | 26.4 | 67 | 1,637 |
| **Equal ranges for the nodes of `init`, grown from there** | 14.1 | 20 | 504 |

The second row includes counterparts by slot instead of by position, and record shards by slot. Contiguous ranges had been rejected because a join moves half of the slots, but at `init`
there is nothing to move. The state gains one number per region. A fan-out of 1 or 2 needs none, but leaves some nodes with up to twice the load of others; it was not built.

The price: regions that began with different sizes never have the same map, even when they grow to the same size. A node that joins one region alone still gets up to 12 peers in each other one.
