# R14: a flood of writes starves the creation of shards

Status: open

**Found by** the project's own cluster runs (a model), recorded in [cluster-runs.md](cluster-runs.md) and [scale.md](scale.md).

**Symptom.** Creation fell from 600 to 15 shards a second while other shards were filled. On an older build with 480 starved nodes, a catalog shard timed out for 2 minutes.

**Cause.** Not traced. A creation needs several round trips in sequence, each of which presumably queues behind the flood.

**Test.** `TestCreationKeepsItsRateAtPeak` in `test/faults` is expected to fail: 20 creations in 5 s instead of 140, while 1,000 shards flood a link of 2 Mbit/s
in virtual time. It showed on 2 of 4 other seeds. A smaller flood from 200 shards left 60. The catalog's timeout was not reproduced.

**Fix.** None has been attempted.

**Workaround.** Create all shards before a bulk load, or limit its rate.
