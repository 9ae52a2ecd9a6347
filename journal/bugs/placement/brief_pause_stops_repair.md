# A brief suspicion stopped the repair of idle shards

Status: fixed

**Found by** an independent check of the core (a model), on real processes.

**Symptom.** A node on an empty disk paused for half a second while its replicas were rebuilt. Up to 178 of 900 idle shards kept their lost voter, and `status` reported that no node could take it.

**Cause.** A plan reads a node's present health, but only a difference between two polls, 250 ms apart, planned the shards again. A shard that was planned during a shorter suspicion got no step and no timer.
The same held for pins, drains and restrictions.

**Fix.** The controller records each health that a plan has read, also in the choice of a substitute for a drained owner. The next poll requests a review if one of them is outdated.

**Cost.** Such a suspicion now causes a review, within the existing limit on their rate.

**Test.** `TestSuspicionBetweenTwoPollsCausesAReview` failed before the fix.
