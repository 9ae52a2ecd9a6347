# A connection that publishes and unsubscribes gets ever later replies

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With ten such pairs per second, the last reply took 9.4 s. No release had this bug.

**Cause.** A `PUBLISH` waited for the end of every earlier subscription in its shard, which [takes a round trip](publish_overtakes_unsubscribe.md).

**Fix.** It waits only for those of its channel, or of a pattern in its shard. Other requests no longer wait.

**Test.** `TestPublishWaitsOnlyForTheEndOfASubscriptionThatItCounts` fails without the fix.

**Cost.** None.
