# An ioredis `Cluster` gets shard messages twice if a node stops just after a join

Status: open

**Found by** an independent check of the fixes (a model), on real processes.

**Symptom.** 36 to 80 of about 4,500 messages came twice, against 170 at 50749f6.

**Cause.** From reading: `mayOverlapSubscriptions` is false if the last change removed a node, although the subscriptions of the join still overlap.

**Fix.** None has been attempted. The filter could apply to every subscription with a foreign slot.

**Test.** `test/knownbugs/testdata/stop_after_join_repeats_shard_messages.py`, which is expected to fail.

**Cost.** None.
