# Regions that are one location

## Problem

A node with `--region Tokyo` joined beside `tokyo`. The planner saw an ideal quorum partner, so 20 of 20 shards got voters in both, `status` said healthy,
and the failure of that city took their quorum. Zones given as regions have the same effect, without any typing error.

## Admission

The cluster state lists its regions, and only `init` and `region add` extend the list. A state of an earlier release has the regions of its listed members.
A region outlives its last node, so that a node can be removed and started again on an empty directory. That made `region remove` necessary.
A catalog recovery admits nodes too. It first chose a refused node as a voter and failed, so it now leaves such nodes out.

## Detection

| Option | Result |
| --- | --- |
| Each node applies a threshold to its own round trips | Not built. Two leaders could disagree and move a shard back and forth, and a restart forgets everything. |
| Only groups that the leader of `}cluster` has stored | Shards created before the first group is stored get colocated voters. The mutant `provisional_location` shows it. |
| The same delay for forming and for leaving a group | Two minutes of congestion dissolve a group. The mutant `location_hysteresis` shows it. |
| Stored groups cause moves, and provisional ones only restrict new voters | Chosen. |

Noise only lengthens a round trip, so one short measurement groups two regions, and only 30 minutes of long ones separate them. The limits of 6 and 12 ms
are a judgment, not a measurement of real zones. Two spellings of one name are a group at any distance, which also repairs a cluster on one machine.

Six nodes without delays, on two cores beside 24 busy loops, stored no group in three starts of 45 s each.

## Choice of voters

`topology.SelectVoters` takes the first three candidates in different locations. Creation, restore, both recoveries, `init` and the planner each supply their own order.

- With only two locations it changes nothing. Forcing one remote voter would keep a copy elsewhere, but no quorum. It would also move voters to the one slow node of a test cluster.
- A restriction to fewer than three locations is accepted, because residency can require it, and a backup must stay restorable. `voters_colocated` reports such shards.
- Repair waits for a suspect third location. Two colocated voters would restore availability, but could acknowledge a write that one failure loses.
- A valid plan is not enough: a swap must replace the voter of the new one's location, or the configuration between two swaps has both.

## Wrong guesses

- Failover seemed to be all that a location's failure needs. But with two of four regions, or three of six, no majority remained to declare its nodes lost, so nothing was rebuilt.
  That majority now counts locations. Witnesses still count regions: with three locations, of which one had half of the regions and was down, a restarted node's shards still refused writes after 15 s.
  Changing witnesses would trade that for fewer of them in small clusters, and was not tried.
- 100,000 random planner inputs converged, but the whole node did not. A leader that had to move to another node of its region became unavailable once its replacement existed.
  The plan then preferred the colocated voter and removed the replacement, which made the leader available again. One of 5,000 simulator seeds found it, with singapore placed 2 ms from tokyo.
  Separation now precedes such a move. Of 8,000 seeds with that layout, one then failed, by missing the 5 s bound.

## Repair of existing data

The binary of 3fe0432 made 60 shards in four regions. All nodes were killed and started on the new binary. Each row is one run on loopback.

| Region beside `tokyo` | Delays | Nodes | Shards with both voters | None left, after the start |
| --- | --- | --- | --- | --- |
| `Tokyo` | none | 4 | 15 | 3.8 s |
| `Tokyo` | 2 to 130 ms | 4 | 30 | 5.2 s, and 6.3 s in a second run |
| `yokohama` | 2 to 130 ms | 8 | 30 | 13.5 s |

In each run, 5 s after both regions were killed, all 60 shards had their data and accepted a write, and 30 new ones were created.

## Changed tests

These tests start a node in a new region, and now add the region first. Their limits and assertions are the same: `TestManyNodesJoinAtOnce`, `TestLastNodeOfThirdRegionStaysListed`,
`TestRestartGateIgnoresASilentNodeWithoutVoters`, `TestRestoreOfAllListedNodesLosesNothing`, `TestWritesDoNotWaitForANewReaderWithoutContact` and `TestCatalogIsRepairedInMoreRegionsThanItHasMembers`.
The planner tests' model of a swap now pairs voters as the reconciler does.
