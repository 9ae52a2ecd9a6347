# Two expected failures showed only with some seeds

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestLeaderWithDelayedRenewalIsReplacedInTime` did not show its bug on 35 of 39 other streams, and `TestDelayIncreaseOnAnOverloadedLinkOfUnknownCapacity` on 8 of 39. Almost any change of timing would have failed them.

**Cause.** Each ran one schedule. The first bug needs one phase of the heartbeats, and a certain order of two node ids.

**Fix.** The second test tries up to 12 seeds, with the same limit. The first bug is [fixed](../replication/delayed_former_leader_resumes_late.md), and its test now requires 5 s in 16 schedules.

**Test.** They pass on 13 and 21 streams.
