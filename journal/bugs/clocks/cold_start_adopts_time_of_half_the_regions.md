# A cold start adopted the time of half of the regions

Status: fixed

- **Found by** an independent check of clocks and expiry (a model).
- **Symptom.** Three of six regions were 2 hours ahead, and all nodes restarted, one right region last. A key with `EX 3600` was deleted after 20 s.
- **Cause.** A node that heard five of six regions adopted their median without any agreement. That tolerates two wrong regions, whereas three are no majority either.
- **Fix.** That rule is gone. A cold start always needs a majority of all regions within 2 s of each other.
- **Test.** `TestHalfOfTheRegionsCannotEstablishClusterTime` in `internal/replication/liveness`. `TestStartNeedsAMajorityOrAPeerWithClusterTime` had expected the faulty rule:
  three right and two wrong regions of six cannot be told from two right and three wrong ones. It now expects no time before the sixth starts.
- **Cost** (reasoned). After a cold start with half of the regions wrong, no key expires and relative expiries are refused until one more region is corrected.
