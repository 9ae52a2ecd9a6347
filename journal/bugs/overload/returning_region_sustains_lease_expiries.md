# A region that returned under load congested slow links

Status: partly fixed

**Found by** [runs on 24 machines](../../cluster-runs.md#rehearsals-of-1002-nodes), with 2,000 leaders and 1.16 Mbit/s of each link per node.

**Symptom.** A region restarted at its peak, and its forwarded reads needed more than the links carried. Node leases between it and its neighbors then expired again and again, and most of its requests failed for minutes.

**Cause.** Failbacks, changes of readers and caches had no budget. Reads that were sent just before their deadline freed their window at once, so replies exceeded the links by up to 80%.
Replicas without a leader filled a third of a link with their searches. Each late revocation then ended the grants of about 1,000 shards.

**Fix.** Placement has [a budget per peer](../../message-budget.md), which forwarded reads cannot starve. Searches for leaders and caches beside replicas yield to a queue, and a read that cannot be answered in time is not sent.
[Smaller windows](../../return-congestion.md) and [bounded liveness traffic](../../liveness-congestion.md) came earlier.

**Remaining.** Reads beyond the links' capacity are refused until enough leases are back: for 8 s with six nodes on one machine. On [24 machines](../../cluster-runs.md), up to 30% of the region's requests still failed, the last read after 49 s.
On [960 nodes](../../time-with-a-failure.md), about 40% failed in the sixth second, and the last read after 31 s. The region's processors were saturated meanwhile.
Without `link_mbit_s`, that case still fails most reads and writes after 30 s in virtual time, because the smallest read window of 32 KiB is a third of a second of such a link.

**The rest in virtual time.** Each node has 2,000 leaders and 900 reads per second, whose replies need 3.7 times its 1.16 Mbit/s. Each row has one seed, or two where it has two values.

| Case | Last refused read | Refused reads per node | Expired node leases |
| --- | --- | --- | --- |
| With `link_mbit_s`, one node per region | 8 s | 1,789 | 0 |
| The same with four nodes | 8 s | 1,509 | 0 |
| The same with one node and 0.7 Mbit/s | 22 s | 8,124 | 0 |
| Without `link_mbit_s` | 26 and 30 s | 8,203 and 10,434 | 4 and 4 |
| Attempt: no handoff for 10 s after an expiry | 22 and 36 s | 8,795 and 15,368 | 4 and 7 |
| Attempt: rounds of missed entries down to 4 KiB | 30 s | 13,085 | 0 |
| Attempt: a read window down to 6 KiB | 18 s | 7,536 | 1 |
| Attempt: both lower minimums | 18 s | 7,304 | 0 |

With `link_mbit_s`, the link is full from the second second on, of missed entries, grants, probes and forwarded replies. By estimate, the leases for 80% of the reads alone need 3 s of it. The expiries of the real machines did not show.

No attempt was kept. The hold-down has little to hold, because the budget admits only a few failbacks while leases expire. The lower minimums end the expiries, but not the refusals. They would also apply whenever a busy processor
or a longer path delays heartbeats, and then leave a fifth of the forwarded reads (reasoned). Ranks that age were not tried: the lowest ranks hold only work for which no read waits.

**Relays without `link_mbit_s`.** [Those](arrival_on_unknown_links_fails_reads.md) help only while the other links have spare capacity. This is the workload of the test below without that setting, in the 25 s after the return, on four seeds per row:

| Link | Refused reads without relays | With them | Expired node leases without and with them |
| --- | --- | --- | --- |
| 1.16 Mbit/s | 452 to 1,120 | 78 to 244 | 0 to 1, 0 to 1 |
| 0.8 Mbit/s | 2,637 to 3,939 | 2,578 to 3,077 | 7 to 10, 9 to 12 |
| 0.6 Mbit/s | 4,895 to 6,353 | 4,094 to 5,407 | 12 to 30, 9 to 21 |

The last refusal still comes after 5 to 10 s in the first row, and the others have refusals until the end. Single runs vary widely: another seed at 0.6 Mbit/s had 37 expiries with relays, and 24 without.

**Test.** `TestRegionReturnsAtPeakOnSlowerLinks`, whose bound of 5 s is expected to fail, with 11 s. With six nodes on one machine, none of 197,937 requests fails from 20 s after the return.

**Workaround.** Set `link_mbit_s`, and send clients back to a returned region gradually.
