# A region that returns under load congests slow links

Status: open

**Found by** [runs on 24 machines](../../cluster-runs.md#rehearsals-of-1002-nodes), with 2,000 leaders and 1.16 Mbit/s of each link per node.

**Symptom.** A region restarts at its peak. Its clients' reads are forwarded, and need more than the links carry. Node leases between it and its neighbors then expire again and again, and most of
its requests fail for about 40 s, and some for longer. Shards that other regions lead are affected too, if it has a voter or a reader of them. No run had a wrong answer.

**Cause.** Each expiry ends the grants of about 1,000 shards of a pair of nodes. Their new grants, elections and changes of readers fill the link and the event loops, which delays the next heartbeats and revocations.
Grants and releases are not paced, and no message has priority on a link.

**What was done.** [Smaller windows](../../return-congestion.md) and [bounded liveness traffic](../../liveness-congestion.md) lower the link rate at which this starts, and let the cluster recover by itself.

**Test.** `TestRegionReturnsAtPeakOnSlowerLinks` is expected to fail. It has 0.6 Mbit/s per node, since virtual time charges for neither packet headers nor processors.

**Workaround.** Send clients back to a returned region gradually, or use faster links. `TestRegionReturnsAtPeak` passes with 4 Mbit/s per node, and links of 10 Gbit/s give each of 167 nodes 60.
