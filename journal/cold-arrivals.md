# Arrivals in a region without a copy

## Problem

With [readers on learners](learner-placement.md), regions without earlier demand caused 68% of the slow arrival reads of `irregular` 1 (0.75% in all) and 74% of those of
`wrong-forecast` 1 (4.63%), on real processes at 544221a. The cost is rate times size, so it has a heavy tail: on `wrong-forecast` 3, one shard of 8.5 MB caused half of it.

## Shortening the copy

`TestUnannouncedArrivalTakesLittleMoreThanItsCopy` gives the milliseconds until mumbai reads a shard of tokyo locally, in virtual time on links of 5 Mbit/s.

| change, each on top of those above | 30 KB | 100 KB | 200 KB | 350 KB | 1 MB | 3 MB |
| --- | --- | --- | --- | --- | --- | --- |
| None | 580 | 770 | 1,250 | 1,410 | 1,620 | 3,030 |
| A learner that skips staging learns the size, so its credit need not grow by round trips | 540 | 680 | 1,250 | 1,410 | 1,620 | 3,030 |
| Stripes from 32 KiB instead of 128 | 540 | 680 | 1,250 | 1,100 | 1,620 | 3,030 |
| No second pass after a copy of under 10 s | 540 | 680 | 1,250 | 1,100 | 1,560 | 2,970 |
| Readiness is announced a round trip early, and only 64 KiB skip staging | 540 | 770 | 840 | 950 | 1,420 | 2,970 |
| The slot's owner remembers the leader, and 250 ms of a link skip staging | 290 | 430 | 590 | 700 | 1,170 | 2,720 |
| Stripes are sized to end together, and learners serve them too | 290 | 430 | 550 | 650 | 1,130 | 2,680 |

The largest gain was not in staging: the first report of a region had to look its shard up in the catalog. This test has no learners, which add up to two links in practice.
A copy that began as a forecast and became urgent kept its single source; resuming it in stripes took 1 MB to frankfurt from 2,670 to 1,730 ms.

## Serving records before the copy ends

I modelled this and did not build it. With Zipf keys, the hottest tenth of a shard answers about 60% of its reads, so I cut the estimator's transfer time to 40%.
That is optimistic, since a source does not know which keys another region will read. The learner would have to acknowledge entries without a state, and fetch by key
instead of by range, which changes the lease rules, the stored cursor and crash recovery.

## Reserve learners

A copy made in advance saves the rate times the copy's duration, and costs in proportion to the same duration. The size cancels, so only the rate decides. I first thought that
reads per byte decide, which vary too little to select anything. The planner now gives the busiest shards with teams in two or more regions a learner in every region.

Estimated slow arrival reads on `wrong-forecast`, for its four worst seeds of ten and seed 1:

| | seed 1 | 3 | 5 | 8 | 10 | copies, `standard` 1 | copies, `irregular` 1 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Neither | 3.4% | 5.6% | 4.0% | 5.4% | 6.4% | 3.25 | 3.31 |
| Hot records first, modelled | 2.7% | 3.3% | | 3.9% | 3.7% | 3.25 | 3.31 |
| `NewTeamProbability` 0.01 | 3.2% | 2.4% | 2.8% | 3.1% | 2.3% | 3.26 | |
| **0.02** | 3.0% | 2.3% | 2.6% | 2.9% | 2.2% | 3.28 | 3.36 |
| 0.05 | 2.7% | 1.8% | 2.5% | 2.8% | 2.1% | 3.30 | 3.41 |
| 0.15 | 2.1% | 1.7% | 2.2% | 2.6% | 1.9% | | 3.49 |

Reserve learners gain only where shards with several teams get new ones. They gained nothing on `irregular`, `standard`, `hard` or rota, whose surprises hit any shard, and
at 0.05 they added 0.14 copies to rota. That a shard with two teams is likelier to gain a third is an assumption, which no data here confirms. In real time they are rare, because
a copy is brief beside a day of writes: rota-real gets none. A shard of one region still waits for its whole copy.

## Real code in virtual time

I replayed the shards of `wrong-forecast` with demand outside their home through a virtual cluster, with an uncommitted test. It leaves out waits for writes.

| | seed 1 | seed 3 |
| --- | --- | --- |
| The shorter copy | 3.10% | 4.42% |
| Also reserve learners at 0.05, learners kept for a day, and [rates without pauses](copy-prices.md#imports) | 2.20% | 1.67% |

## A busy arrival slows its own copy

`wrong-forecast` 9103 had 6.2% on real processes, and 4.6% in the estimator. Its largest cold arrival is a new team that reads a shard of 2 MB and one region 430 times a second,
which is 60% of the leader's link. Stripes are sized before the budget knows of those reads, so the copy waited for that stripe beside two idle links. The leader's stripe is now the last,
and its rest is divided again when the others have ended. Milliseconds until reads are local in mumbai / virginia / frankfurt, in virtual time:

| | Before | After |
| --- | --- | --- |
| 3 MB, reads of 80% of a link | 4,940 / 5,060 / 5,500 | 3,310 / 3,360 / 3,350 |
| 1 MB, the same reads | 1,640 / 1,670 / 2,070 | 1,510 / 1,800 / 2,070 |
| 3 MB, few reads | 2,680 / 2,720 / 3,030 | 2,640 / 2,710 / 3,030 |
| 1 MB, few reads | 1,130 / 1,180 / 1,730 | 1,180 / 1,210 / 1,730 |

The estimator assumes three free links, so this alone is unlikely to reach 4% on that seed. Reserve learners for shards of one region would, by its estimates:

| Their share of `NewTeamProbability` | 0 | 0.1 | 0.25 | 0.5 |
| --- | --- | --- | --- | --- |
| `wrong-forecast` 9103: slow arrival reads; copies | 4.58%; 3.31 | 4.57%; 3.33 | 2.63%; 3.53 | 2.50%; 3.92 |
| `standard` 9101: the same | 0.076%; 3.27 | 0.076%; 3.27 | 0.076%; 3.31 | 0.076%; 3.35 |

I rejected them. The weight would be fitted to one shard of one seed, costs 0.2 copies there, and ends the cheap plan for shards with users in one region.
