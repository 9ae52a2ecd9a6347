# A quarantined replica became the leader, or the source of a running copy

Status: fixed

**Found by** a reading of `resignLeadership` (a model). Each case was then reproduced in virtual time only.

| Symptom | Cause | Fix |
| --- | --- | --- |
| No write succeeded in the 10 s after a leader's applies stalled. | It named the quarantined voter as its successor. | Such a voter is no viable successor of an intact one. |
| A stopping leader handed off to nobody. | Placement kept choosing the quarantined voter, which the replica refused. | The same. |
| A failover took 3.6 s instead of 2.6 s. | The quarantined voter won, and then handed off. | It campaigns 1 s late, unless it has the longest log. |
| A new learner had the damaged records of a replica that was quarantined before any was copied. | A catch-up keeps the configuration with which it began. | The source refuses, by its own state. |

An interim leader also skips a quarantined voter, which has no test.

**Tests.** `TestQuarantinedVoterIsNoSuccessor` and `TestStoppingLeaderAvoidsAQuarantinedVoter` in `test/protocol`, and `TestRunningCopyLeavesASourceThatIsQuarantined`, failed before the fix.

**Limits.** Records that were copied before the quarantine, or from a snapshot that was then open, stay in the copy until a check or a [promotion](move_gives_damaged_replica_second_vote.md) compares it.

**Cost** (reasoned). If all reachable voters are quarantined, their election takes 1 s longer.
