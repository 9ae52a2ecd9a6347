# A fast clock expired keys early while regions were down

Status: partly fixed

- **Found by** an independent check of clocks and expiry (a model).
- **Symptom.** With two of six regions down, a leader whose clocks ran 5% fast deleted a key 4.7 s before its expiry, which was 100 s ahead.
- **Cause.** Cluster time advances with the monotonic clock, and only a majority of all regions' wall clocks corrected it. The three right regions were too few.
- **Fix.** A node also slews, by at most 12.5% of the elapsed time, towards the cluster time of most regions that it hears. Its peers' wall clocks play no part in that, so a
  minority of them still moves nothing. The slew begins beyond half a round trip plus 50 ms, so that nodes which follow each other accumulate no bias.
- **Rejected.** Slewing towards the wall clocks that are heard: two wrong regions would drag a node that hears no others without bound.
- **Between two regions** there is no majority. Each node therefore sums the corrections that its monotonic clock has needed, and its drift from its own wall clock. Beyond 250 ms
  within about 10 minutes, it counts as drifting, and follows the other region. That covers a clock that drifted before the outage, and a monotonic clock that drifts alone.
- **Still open.** Both clocks of a region change their rate together while only two regions reach each other. The error then grows by up to 5% of the outage.
  No rule can correct that: a run in which A speeds up by 5% and one in which B slows down by as much differ only in the scale of real time, which no node observes.
  Following the slower region is no remedy: in the second run, relative expiries would be stored too early. Refusing all that depends on time would stop a shard that has a quorum.
- **Failed attempts.** Both remaining rules were implemented, and run for a minute. Following the slower region was right when A sped up, but put both regions 3 s behind when B slowed down.
  Following the mean put both 1.2 to 1.8 s off in either run. Today the region with the right clock stays right.
- **Test.** `TestDriftIsCorrectedWhileRegionsAreDown`, `TestKnownDriftIsCorrectedBetweenTwoRegions` and `TestDriftOfOnlyTheMonotonicClockIsCorrectedBetweenTwoRegions` in
  `internal/replication/liveness`. `TestDriftBetweenTwoRegions` shows the open part.
- **Cost.** Every heartbeat response carries cluster time, in 7 bytes.

**Second fix.** An independent check (a model) noted that no node can find the right time, but that keys need not expire early: both attempts used one time for two purposes.
From version 6, a node whose time differs from that of half of the regions that it hears expires keys by the earlier time. A log entry also carries the later time, from which relative expiries count.
While either region is right, keys then expire late, by up to the difference. The two times follow a growing difference by at most 12.5% of the elapsed time. Without that limit, a correction of all clocks by an hour briefly added that hour to relative expiries.

- **Tests.** `TestDriftBetweenTwoRegionsExpiresNoKeyEarly` in `test/protocol`, in which a leader at the rates 1.05 and 0.95 failed before. `TestStepOfAllWallClocksBetweenTwoRegionsBarelyMovesExpiries`.
- **Cost.** A leader with the right clock now also expires keys late during such an outage, and `TTL` then exceeds the lifetime that was set. Its entries grow by 7 bytes meanwhile.
- **Interruptions.** An independent check of the fixes for the core (a model) saw keys expire 1.6 s early after the two regions' link had been cut for 40 s, because the 12.5% counted only one heartbeat interval. They now count from the last comparison, which `TestDriftDuringAnInterruptionOfTwoRegionsExpiresNoKeyEarly` shows.

**Third fix.** That check also reasoned two more cases, which both reproduced in virtual time after a drift of one minute.

| Case | Error before | Cause | Fix |
| --- | --- | --- | --- |
| Heartbeats are delayed by 1.2 s in one direction. | 1.3 s | A delayed sample proves a smaller difference, which replaced the known one. | The difference falls only to what that sample could have proven without its queueing delay. |
| A node restarts. | 3 s | It adopted the other region's time, so both regions saw no difference any more. | A response carries the sender's difference. The starting node inherits it, and compares by its own wall clock if a drift of that peer can explain it. Its cluster time is adopted as before. |
| Both regions restart. | 1.5 s | Each took its own wall clock, and the difference grew from zero. | The difference starts at that of the wall clocks. |

- **Tests.** `TestDelayedHeartbeatsKeepDisagreement`, `TestRestartBetweenTwoDriftingRegionsExpiresNoKeyEarly`, `TestDriftDuringDowntimeOfSecondRegionExpiresNoKeyEarly` and `TestRestartOfBothDriftingRegionsExpiresNoKeyEarly` failed before.
  `TestRestartWithWrongWallClockMovesNoExpiry` checks that a wall clock which no drift explains is ignored.
- **Cost** (reasoned). A node that starts with a wrong wall clock, beside a region that has been alone for some time, can delay expiries by up to 12.5% of that time, until a third region returns. Responses grow by up to 30 bytes during a disagreement.
- **Limit.** While a node hears no other region, it has no comparison at all, so its reads and its first entries afterwards use its own time. If the wall clock of a restarted node is wrong too, no right clock remains.
