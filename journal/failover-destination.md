# Which voter succeeds a failed leader

**Problem.** The voter with the lower replica id won. That is the nearest one in a new shard, but arbitrary after a swap. The other voter's queue also ran at the same time, and won 3% to 35% of the shards.
Users who had moved to the nearest region then read those shards over a link that the elections had filled, and their grants and handoffs needed that link too.

## What predicts where the users go

| Predictor | Verdict |
| --- | --- |
| **Distance from the failed leader's region** | The default. The Go client lists its regions nearest first, and latency-based DNS chooses alike. Both voters know it before any user has moved. |
| **A request for the shard at the voter's own node** | It overrides distance. The router's search for the leader reports it, also during the last second of the node lease. A reader ignores it, since it serves its clients without leading. |
| A request that another region has forwarded | Not used. The search asks both voters. |
| The node's count of arrivals in all shards | Not built. Second teams' requests look alike in the first second, and on fast links the elections end 0.7 s after they begin. At high rates nearly every shard has its own request by then. |
| The clients' failover order | Nodes do not know it. It would be a setting that can go stale, to save one handoff that the planner makes anyway. |

## The mechanism

A pre-vote carries a preference with those two bits. Both voters compare the values that were sent, so views of the round trips that differ cannot make each ignore the other. Distances within 5 ms count as equal.
It applies from version 7, and only while the former leader's node lease has ended and that node cannot campaign. Otherwise the lower id wins as before.

The second choice waits 200 ms, as before. Its queued shards also wait while the first choice keeps starting batches, and for 400 ms and a round trip after the last.

| The preferred voter | Delay of the failover |
| --- | --- |
| Is silent, impaired, quarantined or has a slower disk | None, because it is not preferred. If it is down too, three voters have no quorum. |
| Lacks entries | Half a round trip after its pre-vote. The other then campaigns without a permit. |
| Does not campaign for another reason | 200 ms for a shard with a request. An idle one waits 600 ms and a round trip, or until the other's queue is empty. |

## Results

In virtual time, with the setup of [the batches](batched-failover.md). Virginia fails, and oregon is nearer than frankfurt.

| Users move to | Variant | Shards that frankfurt wins | Slow reads | Failed requests |
| --- | --- | --- | --- | --- |
| Oregon | `ddc51136` | 100 to 1,063 | 2,198 to 2,395 | 0 |
| | The second choice's queue does not wait | 556 to 861 | 1,607 to 1,664 | 0 |
| | **Kept** | 0 | 1,081 to 1,316 | 0 |
| Frankfurt | `ddc51136` | 339 to 651 | 7,081 to 7,463 | 781 to 857 |
| | Distance alone | 179 to 326 | 5,424 to 5,701 | 34 to 197 |
| | **Kept** | 792 to 865 | 2,740 to 3,408 | 0 |

Wrong guess: that a request matters only once the replica has lost its leader. The nearest voter starts with the busiest shards, and so had won them before the search repeated its probe. With seed 1, that had 4,730 slow reads instead of 3,284.

Open: if the users go to the farther voter, or to a region without one, the shards without an early request still go to the nearest. The planner moves those later.

## Beside other features

`test/protocol/successor_test.go` has a swap, a reader, a lagging voter and the previous release. A voter that a logged swap demotes has no preference. Pins and restrictions cannot matter, because only voters campaign, and the planner
restores a pin afterwards. A handoff has no pre-vote. After a restart a replica has lost no leader, and so has no preference.
