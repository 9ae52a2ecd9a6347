# Caches filled the link of a returning region

Status: fixed

- **Symptom.** In `TestRegionReturnsAtPeak`, the link's longest backlog rose from 0.41 s to 0.50 to 0.57 s, and writes failed in two of six seeds.
- **Cause.** The returning node subscribed to thousands of shards whose replicas were about to get a lease. Its forwarded reads asked for fills, so the replies of the first 6 s had 9.7 MB instead of 5.8.
- **Fix.** For 30 s after a restart, a node that has a replica opens a cache only when its leader invites it. The backlog is 0.41 to 0.42 s in four seeds, including those two, and no write fails.
- **Other rules.** Applying that only to voters left 0.46 to 0.51 s. Applying it at all times takes the cache from a new learner.
- **Test.** `TestRegionReturnsAtPeak`.
