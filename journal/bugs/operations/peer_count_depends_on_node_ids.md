# The most peers of a node depended on random node ids and on short pauses

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestLoadPerNodeInRegionsOfUnequalSize` failed on 1 of 11 other streams, with 41 peers and 65 contacts against limits of 40 and 56. No promise names those limits.

**Cause.** There were four.

1. `init` numbered the regions in the order of their random node ids. Only the first region's nodes get adjacent ranges of slots, and the most peers varied from 32 to 41 with that order.
2. A node that was suspect at two instants 2 s apart counted as suspect throughout, so the next node of its region watched its ten neighbors.
3. While five nodes pause every second, leaders subscribe to demand at substitutes, and the budget's tree changes its parents. Those contacts can coincide at one node.
4. When two nodes stopped pairing their heartbeats, one skipped a beacon. Since [relays begin after one missed beacon](../rollback/partitioned_follower_hides_rollback.md), all peers of the other
   then contacted its witnesses, without any fault. The test failed on 10 of 20 streams, with up to 74 contacts. No release had this cause.

**Fix.** The largest region comes first, which gives 35 peers on every stream. A node must stay suspect at every tick of those 2 s. The heartbeat that ends a pairing carries a beacon.

**Failed attempt.** Ignoring overdue beacons in the first tick after a node's own pause left 5 of 10 streams failing.

**Limit.** 17 of 20 streams now have 41 to 47 contacts during the pauses, and the test's own has 46. Three have 59 to 69. The worst was traced: three of a node's
five witnesses were paused or overdue at once. Its peers must then relay its sequence, or a rollback of two disks could go unnoticed. Those contacts end with the pause and start no heartbeats, so they stay.

**Cost.** One more beacon per pair of nodes whenever one of them stops being idle.

**Test.** That test, unchanged, and `TestActivityOfIdleNodesCausesNoRelays`, which counted 96 relays before the last fix.
