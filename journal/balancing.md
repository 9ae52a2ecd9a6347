# Balancing with a stored slot map

**Problem.** A slot's owner was a [function of positions](slot-map.md), so no shard could leave a full or busy node. At 3fe0432, 20 of 40 shards refused writes
beside a node with gigabytes free, and 12 busy shards stayed on one of three nodes. A removal pushed the remaining node below its reserve. With log-normal shard
sizes of sigma 2, the fullest of 167 nodes had 1.67 times the mean.

## The map

| Option | Verdict |
| --- | --- |
| A weight per node in the function | It follows capacity, but cannot separate two large or hot slots. Not built. |
| An owner per shard | Cluster clients route by slot, and 2 million entries do not fit in gossip. Not built. |
| Stored homes, with derived substitutes for absent nodes | Hashed substitutes are uneven. Even substitutes depend on the number of members, so each added node would move the repaired data of the one that is always down. Not built. |
| **Stored owners, and the claims of absent nodes** | Chosen. Both are in the member, so a difference has only the nodes that changed. |

The earlier entry rejected a stored map because a returning node would not get its slots back, and because regions drift apart. Claims solve the first. The second is real, and
costs [peers](repair-spread.md#growth).

Consecutive members of a zone get consecutive runs of 12 substitutes, and a part whose substitute is down goes to the node that has inherited least. These are the largest shares
among 167 nodes, as multiples of the normal one (`TestFailedPositionsLoadTheOthersEvenly`):

| Failed | Next 12 positions | Runs | Even |
| --- | --- | --- | --- |
| 10 adjacent | 1.93 | 1.10 | 1.06 |
| 83 adjacent | 3.17 | 2.03 | 1.99 |
| One of three zones | 1.8 to 2.4 | 1.59 | 1.50 |

## The plan

One node per region plans, because a move concerns one region and its reports then cross no link. A plan for 167 nodes takes 3 to 6 ms. A node is corrected from 10% off to 5%, which leaves
a margin to the target of 15%. Load has priority over bytes, and moves for bytes may not raise an overload, so the two cannot undo each other. The delays and ratios are choices, not measured optima.

These are 167 nodes with a million replicas, where moves finish at once (`planner_test.go`). The test caps a slot at 1.5 TB, since no map balances one above a node's share.

| Case | Largest deviation before | After | Moves | Bytes moved |
| --- | --- | --- | --- | --- |
| Sigma 1 | 5.5% | 5.5% | 0 | 0 |
| Sigma 1.5 | 10.6% | 9.2% | 2 | 0.1% |
| Sigma 2 | 31% | 9.7% | 20 | 1.6% |
| Sigma 2.5 | 91% | 10.0% | 66 | 6.4% |
| Disks of 1.5, 4 and 8 TB | 230% | 9.8% | 208 | 25% |

`BenchmarkLargeCluster` runs 1,002 whole nodes in virtual time, with only 60 replicas each and one node down. One run went from 73% to under 15% in 55 s and 15 versions of the cluster state.
Reports were 47 B/s per node, and peers rose from 23 to 26. On processes, the two cases of the problem end with 0 of 40 shards refusing writes, and with 4 busy shards on each node.

## Slow reads during a move

I expected to need two phases in the map, with a future owner beside the present one. The slots that an earlier owner has not released already say that, so only `CLUSTER SLOTS` changed.
The table removes one rule at a time, in virtual time. With all of them, no read of an unwritten key was slow in nine seeds.

| Without | Slow reads |
| --- | --- |
| A lease for the region of a leader that moves | 40 of 11,266 under `static`, 12 of 33,927 under `predictive` |
| A draining voter that serves until its successor does | 12 of 5,381 |
| The transfer of the live session to the new owner | 22 to 37 of about 35,000, in four of five seeds |
| Clients that stay until the release | 0: the new owner forwards within the region. The rule saves that hop for the hours of a large move. |

The first seed did not show the third row. The new owner reported a session of a few requests, and the plan withdrew the lease for a second.

## Full disks

Required copies used to stop exactly at the reserve, where clients' writes stop too. They now stop an eighth above it, and each chunk is charged before the next measurement.
On a disk of 1 GiB with a reserve of 512 MiB, a repair that did not fit left at least 562 MiB, and no shard refused a write.

## Wrong guesses

- A fixed cooldown of 30 minutes kept five nodes at 14 to 36 MB, because two had joined a minute after a balancing. It also kept a node 16% above the mean after a load that outlasted the first moves.
  It now starts at 30 s and grows with each move, and an added node ends it.
- An empty slot first weighed nothing in the design. A full node would then keep those slots and refuse their new shards, so each has a small weight.
- A release can leave a slot with two directories of subscriptions that have both just started. The next publication waited 520 ms for their poll, which now begins earlier.
- I expected a delay of 30 s to hide a bulk load. On 12 machines, two of one region were loaded in 94 and 171 s. A tenth of the region's slots moved to the slower one, and a minute later as many moved back.
  The delay now starts again whenever the region has grown by the node's tolerance. In `TestUnevenBulkLoadMovesNoSlot`, slots moved in the fourth round before, and none does now.
  Constant growth from an empty region defers these moves for 300 s per node of the region. Moves for disk space and load do not wait.

## Changed tests

- `TestSilentNodeIsSubstitutedThenLostThenRestored` expects the returning node's clients after its substitutes have released the slots, instead of at once.
- `TestSecondHolderServesThroughItsOwnersFailure` pauses balancing, since it puts all data on one node.
- The tests of the positional map became those of the stored one, apart from the one that pins its format.
