# Pops whose results are gone block their shard's pops for a minute

Status: fixed

**Found by** an independent check of the fixes of pops (a model), on real processes.

**Symptom.** After a partition of 20 s, pops with evicted results got `UNKNOWN` only 61 s later, and their node's other pops of that shard were refused meanwhile.

**Cause.** The router waited for the replies to attempts that the partition had destroyed.

**Fix.** It no longer waits for an attempt whose target has since been silent for 2 s. A node that still has the result answers a later attempt.

**Failed attempt.** At first, any node's silence ended the wait for all attempts. An independent check (a model) showed that a failed follower then made a pop abandon the leader's reply on a slow link.

**Tests.** `TestPopWhoseResultIsGoneEndsSoonAfterAPartition`, `TestSilentFollowerEndsNoWaitForTheLeadersReply`.
