# Without `link_mbit_s`, an arrival's forwarded reads failed

Status: partly fixed

**Found by** the developer of [the message budget](../../message-budget.md) (a model), in virtual time.

**Symptom.** Thousands of shards got readers in one region at once, on links of 1 to 2 Mbit/s. Without `link_mbit_s`, up to half of that region's reads failed, for at least 20 s. With it, none did.

**Cause.** The reads shared the direct link with the new caches and learners, whose queue kept the read window at its minimum. The excess is [relayed through third regions](../../relayed-reads.md),
but that required a known capacity, because an unknown link's window starts at 64 MiB.

**Fix.** Without a known capacity, a node relays up to 8 KiB through each region at a time. These are the refused reads in 20 s of virtual time, on two seeds:

| Shards, reads per second, link | Reads | Before | After |
| --- | --- | --- | --- |
| 1,500, 80, 1 Mbit/s | 1,600 | 44, 29 | 0, 0 |
| 1,500, 120, 1 Mbit/s | 2,400 | 454, 377 | 0, 0 |
| 3,000, 200, 2 Mbit/s | 4,000 | 1,332, 1,283 | 0, 0 |
| 3,000, 400, 2 Mbit/s | 8,000 | 2,643, 4,092 | 0, 0 |

**Failed attempts.** With 32 KiB, one of two [returns of a region](returning_region_sustains_lease_expiries.md) on 1.16 Mbit/s had a queue of 1.5 s and four expired node leases.
A limit that always admitted one read relayed replies of 200 KB over a link of 0.5 Mbit/s, which queued for 3.2 s and ended five node leases.

**A regression.** An independent check of the fixes (a model) gave 2% of a flood's replies 60 KB. They were relayed by their small estimate, and failed 9% of a third region's reads on its link of 0.5 Mbit/s.
For a minute after a reply above 8 KiB, a link of unknown capacity now has no relayed reads. None of those reads then failed, in two runs on real processes.

**Cost.** An overloaded link now adds load to the other links without `link_mbit_s` too. Without that setting, a workload with any replies above 8 KiB is refused as before the fix, and its first such replies can still be relayed.

**Tests.** `TestArrivalOnLinksOfUnknownCapacityFailsNoRead` failed before the fix, with 413 refused reads. `TestLargeReadsAreNotRelayedOverLinksOfUnknownCapacity` fails with the second attempt, and
`TestReadsOfVaryingSizeAreNotRelayedOverLinksOfUnknownCapacity` with the regression.
`TestArrivalWithLargeRepliesOnLinksOfUnknownCapacityFailsNoRead` is expected to fail: with one reply of 10 KiB every 5 s, 15% to 25% of the reads are refused on 11 seeds.
