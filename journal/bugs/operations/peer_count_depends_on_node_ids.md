# The most peers of a node depended on random node ids and on short pauses

Status: partly fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestLoadPerNodeInRegionsOfUnequalSize` failed on 1 of 11 other streams, with 41 peers and 65 contacts against limits of 40 and 56. No promise names those limits.

**Cause.** There were three.

1. `init` numbered the regions in the order of their random node ids. Only the first region's nodes get adjacent ranges of slots, and the most peers varied from 32 to 41 with that order.
2. A node that was suspect at two instants 2 s apart counted as suspect throughout, so the next node of its region watched its ten neighbors.
3. While five nodes pause every second, leaders subscribe to demand at substitutes, and the budget's tree changes its parents. Those contacts can coincide at one node.

**Fix.** The largest region comes first, which gives 35 peers on every stream. A node must stay suspect at every tick of those 2 s.

**Remaining.** The third cause is unchanged. Of 20 streams, 19 have 41 to 49 contacts during the pauses, and one has 60. Those contacts start no heartbeats.

**Test.** That test, unchanged.
