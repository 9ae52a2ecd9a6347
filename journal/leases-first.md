# Leases first, leadership later

**Problem.** A region that returned at its peak failed requests for half a minute, with idle cores ([the run on 96 machines](time-at-the-target-rate.md)). On slow links it failed reads for 6 s, and for over 20 s on a starved machine.

Three workloads measure that. All kill virginia, or frankfurt in virtual time, for 24 to 35 s.

- **Peak:** 2,000 shards at 80,000 requests a second, a tenth of them writes, on links of 1,000 Mbit/s. The users move to oregon, and all come back at once, 5 s after the restart. Six nodes and the load share 8 cores of an idle AMD EPYC machine. Up to four requests share a pipeline.
- **Slow link:** 3,000 leaders, 7,400 replicas, 825 requests a second, one core and 1.22 Mbit/s per node. The users return at the restart. Other work shared the machine.
- **Virtual:** `TestRegionReturnsAtPeakOnSlowerLinks`, with 0.6 Mbit/s and readers on four links.

A read is slow if it fails or takes 10 ms. No run had a wrong answer.

## Why nodes stayed slow

The guess was that a few busy shards never catch up. A log of each round of missed entries in ddc51136, at the peak, showed that most shards never did.

| Seconds after the restart | Bytes per round | Delay of its echo, ms | Heartbeat's round trip, ms | Queued grantees |
| --- | --- | --- | --- | --- |
| 1 to 4, users in oregon | 0.04 to 2 MB | 10 to 200 | 70 to 140 | 0 |
| 5 to 7, users back | Falls to 40 KB | 120 to 410 | 75 to 125 | 490 to 1,020 |
| 14 to 19 | 25 to 100 KB | 70 to 260 | 70 to 125 | 1,760 to 1,700 |

Forwarded reads saturated the event loops, which delayed each echo, although the link was idle. The rounds took that for their own queue, and fell to 0.1 to 0.4 MB/s, against about 1.3 MB/s of writes.
Each shard got 64 KB and then went to the end of the queue, so the busiest finished last. Without their leases, the reads stayed forwarded.

## Decisions

**A grant without a step.** The leader marks the returning holders during the outage, so the return needs no plan and no log entry. Any grant is safe, and the existing rules 6, 9 and 10 cover one that is on no reader list.
`mayRegainLease` has every condition. A region that `planner.Input.Eligible` leaves out gets no grant, so a drain needs no second rule. An unused grant must end after some time, since no event says that users will not come back.
That is 2 minutes, plus up to 30 s by shard. The simultaneous revocation of 1,000 grants had ended node leases in the virtual workload.

**Catch-up.**

| Option | Verdict |
| --- | --- |
| A higher minimum round from `link_mbit_s` | A setting that is ten times too high would queue 1.2 s. Kept only for the first round. |
| Ignore the echo while heartbeats are timely | A link with a queue per connection hides its queue from heartbeats. |
| Subtract the echo delay of a probe before the round | A saturated receiver answers the probe and the round in one iteration. |
| Twice the writes of the paused shards | It grows without bound for a follower whose link is slower than the writes. |
| **A quarter of the node's measured traffic to that region** | Kept. It needs no setting, and grows with the forwarded reads that it ends. |

The first four were reasoned, and not built. The share does not help while an event loop is saturated by something that crosses no link to that region.
Grantees are ordered by expected reads per missed byte, because "busiest first" alone would put an import of 64 MB before all others. Nothing needs the yield of background followers any more, so I deleted it with its limit of 10 s.

**One summary per peer.** The restarted node asks, because only it has its region's forecast, and the answer then needs one or two bytes per shard on the full direction of the link. I left the grants out of it: each replica lacks at least
the entry of the election, so it needs an append anyway, and [compression](batched-failover.md) has made the other messages small. A node that returns from a partition sends no query. The campaigns' slow start remains for version 6.

**Waiting.** Forecasts, subscriptions and optional steps wait while leases keep arriving. Reviews themselves still run, since they send nothing else, and a delay would hide another node's failure.

**The failback follows the users.** A lease alone leaves a third or more of the reads slow at the peak: a follower delays a read of a channel for a round trip per write, and the pipeline waits with it.
Rates need seconds to show a return, so the leader compares request counts. An immediate failback would move the same slow reads to the users who are still in oregon.

## Peak

Three alternating runs each, with fresh seeds. The variants are de457920 with one part removed. That commit also has other speed-ups, whose effect the second row includes.

| Variant | Failed requests | Slow reads in each 2 s from the users' return, % | All leases, s after the restart |
| --- | --- | --- | --- |
| ddc51136 | 188,000 to 410,000, until the run's end | 100 for all 12 s | Never |
| Without the grant | 49,000 to 229,000 | 100 for 4 to 8 s | 9.9 to 13.3 |
| Without the traffic share and the larger first round | 0, 0 and 365,000 | 54 to 100, 7 to 100, 1 to 100 | 4.0, 4.1 and never |
| With the failback by rates | 0 | 71 to 78, 72 to 79, 62 to 63, 24 to 36, 10 to 12 | 3.4 to 3.7 |
| **All** | **0** | **40 to 67, 4 to 7, 0.6 to 1.0, 0.3 to 1.0** | **3.3 to 3.5** |
| All, with bounded clocks | 0 | 23 to 39, 7 to 14, 2 to 4 | 3.5 to 4.0 |
| 6,000 shards at 40,000 a second: ddc51136 | 0 | 51 to 100, 34 to 91, 12 to 77, 2 to 52 | 10.2 to 13.8 |
| The same: all | 0 | 10 to 13, 1 to 2, 0.6 to 1.4, 0.1 to 0.6 | 3.3 to 3.7 |

The catch-up itself makes 3% to 18% of oregon's reads slow for 4 s. In ddc51136 it made 1% to 56% slow.

### Where the time goes

Seconds in the same runs. A phase's shards finish, as a single node returns.

| Phase | Limit | ddc51136: half, 90%, last | de457920: half, 90%, last | Busiest event loop; cores of 8 | They waited for |
| --- | --- | --- | --- | --- | --- |
| Start of the process | | 0.6 to 1.5 | 0.5 to 0.7 | | The store and the replicas |
| Leases, from the restart | 1.2 | 10.4 or over 16, over 16, over 16 | 2.8 to 3.0, 3.3 to 3.4, 3.3 to 3.5 | 0.90 to 0.95; 4.4 to 4.7. Before: 0.67 to 0.90; 3.3 to 4.4 | The event loops, and each round's echo |
| Leadership, from the users' return | 0.35 | Over 11 | 1.7 to 2.0, 2.8 to 3.1, 3.1 to 3.3 | 0.86 to 0.90; 4.8 to 5.0. Before: 1.0; 5.0 to 5.5 | The limit of 256 changes, and the event loops |
| A read in the first 2 s: median, slowest 1% | 0.001 | 2.4 to 2.8, 2.9 to 3.2 | 0.003 to 0.054, 0.24 to 0.28 | | Conflicting writes, and the event loop |

The limits are calculated. The leases need the start, three round trips, and 0.4 s of the link for about 45 MB. A failback needs one report of demand and 2.5 round trips. The link was about an eighth used, also by calculation, and I did not measure the disk.
By their ranks, the last leases are those of the shards with the fewest writes, and the last failbacks those with the fewest reads.

**What stands in the way of 5% in the first 2 s.** If all users switch in one instant, the leader cannot know before their first requests. By the workload's write rates, about 30% of the reads are slow until it has moved, which is 5% of 2 s at the limit above.
The rest is the event loops: even bounded clocks, which remove the conflicts, leave 23% to 39%. The alternative is to move the blocking window to the leader, so that a follower with users serves the old value until it applies a write.
That needs new safety rules for a failover, and was not built.

## Slow link

Seconds count from the restart. The variants are e3e90d9b with one part removed, in one run each with the first seed. Slow reads are those of 15 s.

| Variant | Last failure | Failed reads | Slow reads | 90% of the reads fast from |
| --- | --- | --- | --- | --- |
| ddc51136, two seeds | 5.9, 6.6 | 1,212, 1,280 | 7,753, 8,169 | Not within 15 |
| ddc51136 with only the grant | 4.7 | 1,252 | 5,272 | 9 |
| Without the grant | 3.5 | 439 | 6,687 | Not within 15 |
| Without the order of grantees | 2.8 | 543 | 2,974 | 5 |
| Without the summary | 2.1 | 384 | 2,719 | 5 |
| Without waiting | 3.2 | 530 | 3,517 | 6 |
| **All, three seeds** | **2.2, 2.1, 2.0** | 400, 363, 479 | 2,146, 2,067, 1,962 | 3, 4, 3 |
| 1,500 leaders at 1,300 a second: ddc51136; all | 4.9; 1.8 | 2,158; 968 | 8,676; 3,014 | 12; 3 |
| Half a core, stopped for 430 ms of each second: ddc51136 | 20.6 | 4,598 | | |
| The same: all, two seeds | 4.0, 17.2 | 1,855, 2,033 | | |

The run with 17.2 s had no failure from 5 s on, except for one read and one write in that second, while leaderships were moving to the stalling node. I did not trace those two.
The start of the process takes 0.8 s, and over 2 s with stalls.

## Virtual

Each row is on top of the last. The first four have seeds 2 to 7, and the next three seeds 1 to 6.

| Change | Last refused read, s | Runs with an expired node lease | Forwarded reads after 25 s, % |
| --- | --- | --- | --- |
| ddc51136 | 9.7 to 13.9 | 0 | 25 to 53 |
| The grant, and the catch-up | 8.3 to 22 | 0 | 3 to 55 |
| The summary, and waiting | 8.3 to 23 | 2 | 3 to 38 |
| Forecasts in windows of 100 ms, and queries repeated only without progress | 8.0 to 8.9 | 0 | 1 to 2 |
| Compressed batches | Under 5 once, else 5.7 to 11.2 | 0 | 0 to 4 |
| Slow growth of a round beyond the link's rate | Under 5 four times, 8.4 and 12.2 | 0 | 0 to 4 |
| A smaller least turn | Under 5 four times, 8.0 and 8.1 | 0 | 0 to 3 |
| e3e90d9b, six fresh seeds | At most 4.0 five times, and 6.2 | 0 | 0 to 1 |

In the slow seed that I traced, the three links to the leaders are full of missed entries and replies until the refusals end. A read that waits for a lease that is due, instead of being forwarded, would save the replies, about a third of those bytes. That was not built.
At 1.16 Mbit/s, no read was refused in three seeds with `link_mbit_s`, and in three without. The longest queue was 0.3 s with it, and 0.45 to 0.67 s without.
At 0.6 Mbit/s without that setting, node leases still expire again and again, and no read is local after 25 s. The windows that follow from the setting are what made the other runs stable.
`TestRegionReturnsAtPeak` with four nodes per region refused none either, and 86% of its reads were local in the third second.

## Wrong guesses

- Waiting alone made the virtual workload worse. The forecasts then came after the leases instead of before, their burst made the node count as slow, and that revoked all its grants.
- On a fast link, waiting delayed the failback by up to a second, because the users' reports count only after the subscription. It now applies only if the link is scarce.
- The replica first refused a flapping node by itself. Two short silences of a starved node then revoked 3,000 grants at once.
- Each report of a returning session caused two plans, which took 43% of the interim leader's event loop.
- One run of `TestLoadPerNodeInRegionsOfUnequalSize` had too many contacts. Its random pauses had hit three of a node's five witnesses, which has nothing to do with a return. The test now leaves out the relays that this requires.

## Beside other features

| Feature | Check |
| --- | --- |
| Handoffs, elections, restarts, old and empty disks | `test/protocol/returning_holder_test.go`, and the simulator, which also marks random members. Of 4,600 fresh seeds, one failed: a new shard after an accepted loss, beside a delayed node, which is a known issue. 3,000 of them had 5,337 such grants and 4,334 leaders from summaries. |
| Restrictions, pins and removals | `TestExcludedRegionGetsNoLeaseAtItsReturn` for the first two. A removal uses the same `Eligible`, and has no test of its own. |
| Drops, replacements and recoveries | A mark ends with its term. A summary is a hint for one shard id, and a replica without a confirmed leader searches as before (`TestReplicaLearnsOfARemovalAfterItsSummary`). |
| Disk reserve, memory and links | A full follower does not catch up, and so gets no grant. The warm-up keeps about 100 bytes per replica until it ends. The tables above cover the links. |
| Permissions, backups | Only nodes exchange these messages, and nothing new is stored. |
| The previous release | `TestPreviousVersionGetsNoQuery` and `TestRollingUpgradeFromPreviousRelease`. The grant needs no new message. |
| Other shards | Other regions' users had 0.2% to 0.8% slow reads in the slow link's three runs, and 0.5% to 0.9% with ddc51136. |

The guards of the scenarios, and clusters with many nodes per region on real machines, were not measured.
