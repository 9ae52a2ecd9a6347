# Two tests of learners' logs revealed the rollback that they must hide

Status: fixed

**Found by** an independent check of intermittent tests (a model), which ran the tests in virtual time with other random streams.

**Symptom.** `TestVotersFetchEntriesThatOnlyLearnerHas` and `TestShardRefusesRequestsIfLearnerHasTruncatedLostEntries` failed on 1 of 121 streams, because the shard refused requests.

**Cause.** If the follower noticed its isolation before the leader did, the leader relayed the follower's position to the learner. Both restored voters then correctly failed their checks.

**Fix.** The partition of those tests also drops relayed positions, as `TestCandidateFetchesEntriesForVoterBehindLearnerLog` already did. Their assertions are unchanged.

**Test.** They pass on all 121 streams.

**Failed attempt.** Waiting 200 ms for packets in flight before the snapshot did not help.
