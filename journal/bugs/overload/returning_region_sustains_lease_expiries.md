# A region that returned under load congested slow links

Status: partly fixed

**Found by** [runs on 24 machines](../../cluster-runs.md#rehearsals-of-1002-nodes), with 2,000 leaders and 1.16 Mbit/s of each link per node.

**Symptom.** A region restarted at its peak, and its forwarded reads needed more than the links carried. Node leases between it and its neighbors then expired again and again, and most of its requests failed for minutes.

**Cause.** Failbacks, changes of readers and caches had no budget. Reads that were sent just before their deadline freed their window at once, so replies exceeded the links by up to 80%.
Replicas without a leader filled a third of a link with their searches. Each late revocation then ended the grants of about 1,000 shards.

**Fix.** Placement has [a budget per peer](../../message-budget.md), which forwarded reads cannot starve. Searches for leaders and caches beside replicas yield to a queue, and a read that cannot be answered in time is not sent.
[Smaller windows](../../return-congestion.md) and [bounded liveness traffic](../../liveness-congestion.md) came earlier.

A returning replica now gets its [lease without a step](../../leases-first.md), before forecasts and failbacks use the link.

**Remaining.** Reads beyond the links' capacity are refused until enough leases are back. At 1.22 Mbit/s per node that ends 2 s after the restart, and after 4 to 5 s on a starved machine.
At 0.6 Mbit/s, 3 of 12 seeds in virtual time took 6 to 8 s. The runs on [24 machines](../../cluster-runs.md) and on [960 nodes](../../time-with-a-failure.md), with failures for 49 and 31 s, were not repeated.

**Earlier attempts** in virtual time, with replies that needed 3.7 times a node's 1.16 Mbit/s. Each row has one seed, or two where it has two values.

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

No attempt was kept. The lower minimums ended the expiries, but not the refusals. They would also apply whenever a busy processor or a longer path delays heartbeats, and then leave a fifth of the forwarded reads (reasoned).

**Relays without `link_mbit_s`.** [Those](arrival_on_unknown_links_fails_reads.md) help only while the other links have spare capacity. This is the workload of the test below without that setting, before leases came first, in the 25 s after the return, on four seeds per row:

| Link | Refused reads without relays | With them | Expired node leases without and with them |
| --- | --- | --- | --- |
| 1.16 Mbit/s | 452 to 1,120 | 78 to 244 | 0 to 1, 0 to 1 |
| 0.8 Mbit/s | 2,637 to 3,939 | 2,578 to 3,077 | 7 to 10, 9 to 12 |
| 0.6 Mbit/s | 4,895 to 6,353 | 4,094 to 5,407 | 12 to 30, 9 to 21 |

The first row now has no refusal. The last still fails: three seeds had 8 to 14 expiries, refusals until the end, and no local read after 25 s.

**Test.** `TestRegionReturnsAtPeakOnSlowerLinks`, whose bound of 5 s fails in some seeds.

**Workaround.** Set `link_mbit_s`, and send clients back to a returned region gradually.
