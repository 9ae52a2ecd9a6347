# A voter with half a minute of unapplied scripts was ready, and won the election

Status: fixed

**Found by** an independent check of scripts (a model), on real processes.

**Symptom.** A follower that had missed 170 scripts answered `/readyz` with 200. When the leader failed, it was elected, and the shard stopped for 25 s.

**Cause.** Readiness counted entries, and elections ignored the backlog.

**Fix.** An entry's work limit shows how much work its leader had applied. A voter that is over one window of 512 MiB behind that is not ready, campaigns 1 s late, and hands off to a voter that is further ahead. Writes now resume after 1.4 s.
If all voters have such a backlog, the election takes up to 1 s longer.

**Test.** `TestVoterWithAWorkBacklogLeavesTheElectionToACurrentOne`, `TestLeaderWithAWorkBacklogHandsOffToACurrentVoter`, `TestNoStopIsAllowedWhileVoterHasAWorkBacklog`.
