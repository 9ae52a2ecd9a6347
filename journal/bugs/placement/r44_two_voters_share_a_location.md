# Two voters in one location can hold the only copies of a write

Status: partly fixed

**Found by** the project's own analysis (a model), in the work on [colocated regions](../../colocated-regions.md).

**Symptom.** Two voters in regions of one location are a quorum. If that location is destroyed, the third voter can lack acknowledged writes, and `sunkv recover` continues without them.

| Case | Why it remains |
| --- | --- |
| Regions over 6 ms apart fail together. | No fix exists. Independent regions can have the same round trips and names, and nodes observe nothing else before the failure. |
| All allowed regions are one location. | No fix exists, because the restriction forbids any copy elsewhere. |
| All three voters are in one location, and the repair has not finished. | No fix exists for the earlier writes, which are nowhere else until they are copied. |
| The voters span two locations, and the only one in the second is silent, slow or catching up. | Waiting for it is a worse bug: see below. |

**Review** by an independent check (a model), from the code. The first three arguments hold. They missed two cases, which are now fixed:

- **A healthy remote voter lacked the last writes,** because the two near ones commit first. A commit now also waits for a voter outside the leader's location, as long as one acknowledges in time (rule 32 of the [leases](../../../docs/internals/leases.md)).
- **Three regions in one location kept all voters for good,** although a second location was allowed, since the planner gave up unless there were three. It now moves one voter there.
  An independent check of that fix (a model) still lost the newest shards, which started in one location. Creations, restores and recoveries now choose that voter too, once the locations are confirmed.

**Failed attempt.** The first rule always waited for the second location. The failure of that one voter then stops all writes, although the shard has a quorum, and no repair could commit either.

The runs were in virtual time, with voters in tokyo, in a region 2 ms away and in mumbai, and a write every 10 ms. Each cell covers ten seeds.

| | Before | Always wait | Wait while timely (kept) |
| --- | --- | --- | --- |
| Median write | 7 ms | 135 ms | 135 ms |
| Acknowledged writes that mumbai lacks when tokyo is destroyed | 6 | 0 | 0 |
| The same, 3 s after mumbai was cut off | 300 | 0 | 300 |
| Longest gap between writes after mumbai's crash | 0.02 s | All 60 s of the run | 0.6 s |
| The same, if its syncs take 0.15 to 1.5 s | 0.02 s | 4.5 s | 0.9 s |

**Cost.** With two locations, each write takes a round trip between them, and shards that had no voter in the second are copied there once. A cluster on one machine with one delayed region also has two locations.

**Test.** `TestRecoveryAfterDestroyedLocationKeepsAllWrites`, `TestSecondLocationHasEachAcknowledgedWrite`, `TestShardGetsAVoterInTheSecondOfTwoLocations`, `TestNewShardStartsWithAVoterInTheSecondOfTwoLocations` and `TestNoStepColocatesVoters` fail without the fixes. `TestWritesContinueWithoutTheSecondLocation` checks the bound on the wait.
`TestWriteReachesTheSecondOfTwoLocations` is expected to fail: a write is acknowledged while the only voter of the second location receives nothing.

The simulator has no colocated regions. With a temporary change that put singapore, and in some seeds mumbai, 2 ms from tokyo, 2,000 seeds passed. So did one run of `TestRandomFaults` on real processes in two locations, changed to expect three voters of the catalog.

**Changed test.** `TestWaveThatCannotFitIsAnnouncedHoursAhead` had three regions without a delay, so its fourth would now get voters at once. They are 20 ms apart instead. Its assertions are the same.

**Workaround.** Act on the warning `voters_colocated`, and give the zones of one city the same `--region`.
