# An ioredis `Cluster` misses shard messages while several nodes join

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** With four joins 1 s apart, 550 of 4,720 messages were lost. No release had this bug.

**Cause.** The map that selects a message's node advanced only after 1.3 s without a change, so it named an owner at which the client had never subscribed.

**Fix.** It advances 1.3 s after each change.

**Test.** `TestLaterChangesDoNotPostponeACutover` loses a message without the fix.

**Cost.** None.
