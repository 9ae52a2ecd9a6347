# A fast clock expired keys early while regions were down

Status: partly fixed

- **Found by** an independent check of clocks and expiry (a model).
- **Symptom.** With two of six regions down, a leader whose clocks ran 5% fast deleted a key 4.7 s before its expiry, which was 100 s ahead.
- **Cause.** Cluster time advances with the monotonic clock, and only a majority of all regions' wall clocks corrected it. The three right regions were too few.
- **Fix.** A node also slews, by at most 12.5% of the elapsed time, towards the cluster time of most regions that it hears. Its peers' wall clocks play no part in that, so a
  minority of them still moves nothing. The slew begins beyond half a round trip plus 50 ms, so that nodes which follow each other accumulate no bias.
- **Rejected.** Slewing towards the wall clocks that are heard: two wrong regions would drag a node that hears no others without bound.
- **Still open.** If only two regions reach each other and most of one's monotonic clocks drift, neither can tell which is right. The error then grows by up to 5% of the outage.
- **Test.** `TestDriftIsCorrectedWhileRegionsAreDown` in `internal/replication/liveness`, with a fast and a slow clock. `TestDriftBetweenTwoRegions` shows the open part.
- **Cost.** Every heartbeat response carries cluster time, in 7 bytes.
