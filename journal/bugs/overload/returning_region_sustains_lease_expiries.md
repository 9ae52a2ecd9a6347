# A region that returned under load congested slow links

Status: partly fixed

**Found by** [runs on 24 machines](../../cluster-runs.md#rehearsals-of-1002-nodes), with 2,000 leaders and 1.16 Mbit/s of each link per node.

**Symptom.** A region restarted at its peak, and its forwarded reads needed more than the links carried. Node leases between it and its neighbors then expired again and again, and most of its requests failed for minutes.

**Cause.** Failbacks, changes of readers and caches had no budget. Reads that were sent just before their deadline freed their window at once, so replies exceeded the links by up to 80%.
Replicas without a leader filled a third of a link with their searches. Each late revocation then ended the grants of about 1,000 shards.

**Fix.** Placement has [a budget per peer](../../message-budget.md), which forwarded reads cannot starve. Searches for leaders and caches beside replicas yield to a queue, and a read that cannot be answered in time is not sent.
[Smaller windows](../../return-congestion.md) and [bounded liveness traffic](../../liveness-congestion.md) came earlier.

**Remaining.** Reads beyond the links' capacity are refused until enough leases are back: for 8 s with six nodes on one machine. On [24 machines](../../cluster-runs.md), up to 30% of the region's requests still failed, the last read after 49 s.
Without `link_mbit_s`, that case still fails most reads and writes after 30 s in virtual time, because the smallest read window of 32 KiB is a third of a second of such a link.

**Test.** `TestRegionReturnsAtPeakOnSlowerLinks`. With six nodes on one machine, none of 197,937 requests fails from 20 s after the return.

**Workaround.** Set `link_mbit_s`, and send clients back to a returned region gradually.
