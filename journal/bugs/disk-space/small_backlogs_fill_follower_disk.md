# Small backlogs of many shards filled a follower's disk

Status: fixed

**Found by** an independent check of the [previous fix](missed_writes_fill_follower_disk.md) (a model).

**Symptom.** A follower missed one `SET` of 60 kB in each of 800 shards, restarted with 30 MiB free, and exited.

**Cause.** The last 64 KiB of each shard's backlog were exempt from the node's budget.

**Fix.** They are counted too, against a budget that leaves a quarter of the space that the follower found.

**Test.** `TestSmallBacklogsOfManyShardsShareTheFreeSpace` failed before the fix.

**Cost.** Reasoned: below that quarter, a follower gets missed deletions only by copying the state.
