# Voters with a slow link or slow disks elected no leader

Status: partly fixed

**Found by** an independent check of slow nodes (a model), on real processes.

**Symptom.** With a round trip of 1.1 s between the followers, or syncs of 0.15 s at both, no write succeeded in the 25 s after the leader's crash.

**Cause.** The election timeout was always 0.75 to 1 s, so each vote came too late.

**Fix.** The timeout grows with the round trip and the sync latency of the fastest responsive voter, by up to 2 s.

**Tests.** `TestVotersElectALeaderAcrossADelayedLink` and `TestVotersWithSlowDisksElectALeader` failed before the fix.
In three runs of the original script, writes resumed after 4.7 to 4.8 s at one voter, and after 5.5 to 6.8 s at the other.

**Still open.** The end of the node lease, the pre-vote, the vote and the commit take 1.5 s and three round trips, and a forwarded write takes a fourth.
`TestFailoverAcrossADelayedLinkIsTimely` is expected to fail, with 5.3 s at a round trip of 1.26 s. [Slower syncs](r18_slow_syncs_stop_writes.md) had another cause.

**Rejected, not tried.** Without the pre-vote, a voter that only lost contact would depose a working leader. A timeout that doubles would delay the election after a fault has ended.

**Cost** (reasoned). On such links and disks, a lost vote is repeated up to 2 s later.
