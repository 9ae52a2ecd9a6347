# A limit on stored copies

## Problem

An operator who is short of disk must be able to hold `stored_copies` to 3.15. `retained_share` could not: at 0.08 and 0.03,
`standard` still peaked at 3.19 and 3.17. It evicted only copies that nobody requested, and it ignored learners. It also cost
21% and 34% of the data in staging on day 2, because the planner went on replacing voters as if their copies were kept.

## What a fourth copy buys

A shard with users in three regions reads locally with three voters and no other copy. The copies beyond those buy write
latency: singapore beside tokyo, and oregon beside virginia. So under a limit, the planner should give up quorum partners,
and not fetch the same region's copy again each day.

## Options

| option | outcome |
| --- | --- |
| A quota for each leader, over the shards that it leads | Not built. A wave gathers its shards' leaders in one region, so a quota would move with them. |
| One quota for the cluster, with a price per byte that the nodes adjust | Not built. It would use the quota fully, but feedback gives no bound, and a shard that yields lowers the price that made it yield. |
| Drop quorum partners for all shards once a limit is set | Not built. The quota would hold copies that nobody uses. |
| A quota for each node, as a share of its voters' bytes, and a plan without partners for the shards that it refuses | Chosen. The sum is bounded without a message. A region that needs no copies wastes its quota. |

Details that the choice needed:

- **A copy reserves its bytes when its stream opens**, not when it is requested. A cold wave is three times a node's quota, and would
  otherwise evict everything for copies that wait for the link anyway. Each leaves the quota when it becomes a voter.
- **The leader keeps requesting standby copies that exist.** That tells their node what a quorum partner's copy is worth, which its
  own demand does not show, and it finds an evicted copy without a notice to an unknown leader.
- **A refusal lasts a week**, and is stored with the shard. An attempt that fails can cost two whole copies.
- **A shard larger than the quota moves alone.** Otherwise a region without voters could never get its first.

The limit is off by default, because it makes writes slower and refuses every standby copy on a node with few voters.

## Measured

`sunkv bench small --max-copies 3.15`, one run each on a busy machine, so only counts are given. No run had a violation or a measured error.

| | `stored_copies` | Arrival reads that were remote | Staged on day 2 | Voter changes on day 2 |
| --- | --- | --- | --- | --- |
| Seed 1 | 3.096 | 0.36% (232, of which 224 from regions without earlier demand) | 2.4% | 132 |
| Seed 2, at a load average of 110 to 200 | 3.094 | 6.2% | 2.1% | 183 |
| Seed 2 until 18:00 of day 1, after that load had ended | 3.111 | 0.33% (99, of which 94) | | |

In the second run, staging slowed to a third of its rate while the nodes lacked CPU, and the first wave was late. An attempt at a load average
of up to 375 failed in its preload.

[ablations.md](ablations.md) has seed 1 without a limit, and [first-release-results.md](first-release-results.md) has `standard`. The peak stays a quarter to a third below
the allowance, because the quotas of regions without demand for copies are unused, and idle copies get only 80% of each.
