# Mass failover collapsed on slow links

Status: fixed

**Found by** the project's own fault tests (a model), recorded in [mass-failover.md](../../mass-failover.md).

**Symptom.** After a region with thousands of leaders failed, writes took over 5 s to resume, or elections kept restarting.

**Cause.** Only `link_mbit_s` paced the elections. If it was absent or far too high, the link's queue outlasted the election timeout.

**Fix.** Campaigns also start in rounds, the first of which has 256. A round ends when the voters have echoed its pre-votes. The next has half to four times as
many, aiming at a queue of 100 ms. Shards with a waiting request bypass that.

**Test.** `TestFailoverAtPeakWithUnknownLinkCapacity` in `test/virtualfaults`: with 2,000 leaders on 0.6 Mbit/s, writes resume in 3.3 s. Before, 26 of 50 succeeded
within 10 s. The [restart with 50,000 replicas](../../mass-recovery.md#a-restart-with-50000-replicas) was not measured again.

**Cost.** Reasoned: on fast links, 20,000 idle shards need about three more round trips.
