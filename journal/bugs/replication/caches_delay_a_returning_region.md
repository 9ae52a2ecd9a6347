# Caches filled the link of a returning region

Status: fixed

- **Symptom.** In `TestRegionReturnsAtPeak`, the link's longest backlog rose from 0.41 s to 0.50 to 0.57 s, and writes failed in two of six seeds.
- **Cause.** The returning node subscribed to thousands of shards whose replicas were about to get a lease. Its forwarded reads asked for fills, so the replies of the first 6 s had 9.7 MB instead of 5.8.
- **Fix.** For 15 s after a restart, a node opens no cache beside its own replica. The backlog is 0.41 to 0.42 s in four seeds, including those two, and no write fails.
- **Other rules.** Still accepting the leaders' invitations left 0.46 to 0.51 s. Applying the rule at all times takes the cache from a new learner.
- **Test.** `TestRegionReturnsAtPeak`.
