# A damaged learner stopped three intact voters

Status: fixed

**Found by** an independent check of the fixes for silent damage (a model), on real processes.

**Symptom.** A learner with one damaged record made a full catch-up while one voter restarted. A minute later, all members were quarantined, although a check had reported `equal`.
The shard refused requests until `shard check --keep`. This was a regression of the [archive of an overwritten member](move_gives_damaged_replica_second_vote.md#a-catch-up-over-an-intact-member), and no release had it.

**Cause.** Any silent voter made the archive count as that of an uncompared voter. That is right for a lagging voter, which then forms a majority with its source. A learner's catch-up changes no voter.

**Fix.** A learner's archive is not compared with the shard if a majority of the voters is responsive and no voter was replaced without a comparison. It is still kept and reported.
The rule for voters is unchanged.

**Test.** `TestCatchUpOfADamagedLearnerDuringAVoterRestartDoesNotStopIntactVoters` fails without the fix.

**Cost** (reasoned). If the learner was intact and its source damaged, the archive no longer stops the shard. Only a check finds that damage, as when all voters are up.
If both responsive voters share the damage, that check needs the third.
