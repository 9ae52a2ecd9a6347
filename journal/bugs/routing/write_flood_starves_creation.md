# A flood of writes starved the creation of shards

Status: fixed

**Found by** the project's own cluster runs (a model), recorded in [cluster-runs.md](../../cluster-runs.md) and [scale.md](../../scale.md).

**Symptom.** Creation fell from 600 to 15 shards a second while other shards were filled. In virtual time, 1,000 shards that flooded a link of 2 Mbit/s left 0
to 20 creations in 5 s, instead of 140.

**Cause.** The link held 2 to 4 s of queue, which a creation crosses four times, and which also cost the node its leases. The node's window allowed four times
what fills a link, and delay never shrank it below 1 MiB. Forwarded writes of quiet shards could queue 1 MiB more. A new shard's first write then waited for its
turn behind all flooded shards.

**Fix.** Delay now shrinks the node's window down to what fills one link. Forwarded writes of quiet shards have a window of their own, and so have those of busy shards on links below about 7 Mbit/s. The first write of a new shard, up to 1 KiB, needs no turn.

**Test.** `TestCreationKeepsItsRateAtPeak` now has 40 creations on each of 12 seeds, where it requires 35, and twice as many of the flood's writes succeed. The
run on real machines, and the catalog's timeout on an older build with 480 nodes, were not repeated. Links without `link_mbit_s` get only the exemption.
Of the 20,000 simulator seeds from 1856160001, at `e757c78`, none showed a loss or a wrong answer. 1856174397 and 1856178123 ended with an unreconciled catalog, and pass at `65d070b`.

**Failed and rejected attempts.** Each change alone left 0 to 20 creations. A fixed smaller window worked, but would limit a node that uses several links.
Limiting only the quiet shards' share did not work.

**Cost.** With many quiet shards whose commits take over 200 ms, forwarded writes no longer fill a link (reasoned).
