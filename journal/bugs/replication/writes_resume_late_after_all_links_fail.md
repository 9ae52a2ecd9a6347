# Writes resumed late after all links failed

Status: fixed

**Found by** the project's own fault tests (a model), recorded in [mass-recovery.md](../../mass-recovery.md).

**Symptom.** After all links between regions failed for 15 s under load, writes resumed in up to 7.4 s, against 5 s. After a short outage they took up to 5.07
s.

**Cause.** Leaders stepped down after 10 s of isolation, so all shards held elections at once. Those and the waiting writes filled the links until node leases
ended, which caused more elections.

**Fix.** An isolated leader keeps its term for any time. After 10 s it is suspended: it reports no leader and contacts nobody until a quorum responds. A long
outage then needs new grants, which are paced, and no election.

**Test.** `TestWritesResumeAfterLongFailureOfLinksAtPeak` in `test/virtualfaults`: 2.9 to 4.3 s over 8 seeds, against 6.7 s. In its virtual time only the links are
limited. The unchanged `TestAllLinksFail` with `-bounds -shard-count 10000 -link-mbit-s 9 -request-rate 6000` passed at `e757c78` on 8 idle cores, with the seeds 77101 to 77105 and
both outages. Writes resumed in 1.6 to 2.1 s.

**Failed and rejected attempts.** Three changes were built and dropped, since 6 to 9.6 s remained: pacing the inherited entries of new leaders, not repeating a
leader's first appends, and a smaller write window on slow links.

**Regressions of the first version.** A suspended leader did not match a follower after an accepted loss, so each waited for the other (seed 2014303116 at `7b3cc16`). It also lost a pending
expiry. `test/protocol/suspended_leader_test.go` covers both fixes. Placement now also subscribes again after a suspension that follows a handoff (`TestLeaderFollowsDemandAfterSuspensionDuringHandoff`).

**Cost.** Reasoned: a node that returns from a long isolation sends one heartbeat per former follower, from which it learns of its successors.
