# An ioredis `Cluster` gets shard messages twice if a node stops just after a join

Status: fixed

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** 36 to 80 of about 4,500 messages came twice, against 170 at 50749f6.

**Cause.** `mayOverlapSubscriptions` is false if the last change removed a node, although the subscriptions of the join still overlap.

**Fix.** A change that removes another node continues the overlap of the change before it.

**Test.** `TestStopAfterAJoinKeepsTheFilterAtThePreviousOwner`. On real processes, no message came twice in three runs.

**Rejected.** Filtering every subscription with a foreign slot: a node that is being removed must deliver its messages until the client leaves it.

**Cost.** For 3.5 s after such a stop, an `SSUBSCRIBE` at the substitute takes 1.6 s.
