# Two voters in one location can hold the only copies of a write

Status: open

**Found by** the project's own analysis (a model), in the work on [colocated regions](../../colocated-regions.md).

**Symptom.** Two voters in regions of one location are a quorum. If that location is destroyed, the third voter can lack acknowledged writes, and `sunkv recover` continues without them.

| Case | Why it remains |
| --- | --- |
| Regions over 6 ms apart fail together. | No fix exists. Independent regions can have the same round trips and names, and nodes observe nothing else before the failure. |
| All allowed regions are one location. | No fix exists, because the restriction forbids any copy elsewhere. |
| All three voters are in one location, and the repair has not finished. | No fix exists for the earlier writes, which are nowhere else until they are copied. |
| The voters span two locations, permanently or until the repair. | A choice between two promises, and no impossibility: see below. |

**The choice.** With two locations, one voter is alone in its own. If that voter is silent, the other two either acknowledge a write that only their location has, or refuse it. The promises require two regions
for a write, and that a shard with a quorum accepts writes within 5 s. The product keeps those. A commit rule that requires both locations would prevent the loss, but the failure of that one voter would then
stop all writes, and every write would wait for it. That rule was not built or measured. It would also have to cover new writes during a repair.

**Test.** `TestWriteReachesTheSecondOfTwoLocations` is expected to fail: a write is acknowledged while the only voter of the second location receives nothing. It does not run the later recovery.

**Workaround.** Act on the warning `voters_colocated`, and give the zones of one city the same `--region`.
