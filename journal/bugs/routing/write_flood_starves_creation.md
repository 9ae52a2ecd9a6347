# A flood of writes starved the creation of shards

Status: fixed

**Found by** the project's own cluster runs (a model), recorded in [cluster-runs.md](../../cluster-runs.md) and [scale.md](../../scale.md).

**Symptom.** Creation fell from 600 to 15 shards a second while other shards were filled. In virtual time, 1,000 shards that flooded a link of 2 Mbit/s left 0
to 20 creations in 5 s, instead of 140.

**Cause.** The link held 2 to 4 s of queue, which a creation crosses four times, and which also cost the node its leases. The node's window allowed four times
what fills a link, and delay never shrank it below 1 MiB. Forwarded writes of quiet shards could queue 1 MiB more. A new shard's first write then waited for its
turn behind all flooded shards.

**Fix.** Delay now shrinks the node's window down to what fills one link. Forwarded writes of quiet shards have a window of their own, and so have those of busy shards on links below about 7 Mbit/s. The first write of a new shard, up to 1 KiB, needs no turn.

**Test.** `TestCreationKeepsItsRateAtPeak` then had 40 creations on each of 12 seeds, where it requires 35, and twice as many of the flood's writes succeed. The
run on real machines, and the catalog's timeout on an older build with 480 nodes, were not repeated. Links without `link_mbit_s` get only the exemption.
Of the 20,000 simulator seeds from 1856160001, at `e757c78`, none showed a loss or a wrong answer. 1856174397 and 1856178123 ended with an unreconciled catalog, and pass at `65d070b`.

**Failed and rejected attempts.** Each change alone left 0 to 20 creations. A fixed smaller window worked, but would limit a node that uses several links.
Limiting only the quiet shards' share did not work.

**Cost.** With many quiet shards whose commits take over 200 ms, forwarded writes no longer fill a link (reasoned).

## Two windows each filled the link

The test later failed on 7 of the seeds 1 to 64, with 20 to 33 creations. A bisection ended at 46304b42, but the weakness is in the fix above.

**Cause.** The flooded node leads about a quarter of the shards and forwards the writes of the rest. The leaders' window never shrank below what fills a link,
and the window of forwarded writes fills the same link again. Together they kept a queue of 475 ms, against a target of 150 ms. A creation waits in it for the
probes, the election and the first write, so it took 2.1 s instead of 0.7 s, of which the catalog's write is 0.24 s. The 20 clients finish two creations each only below 2.5 s.

**Fix.** On a slow link, the node's unanswered forwarded writes count toward the minimum of the leaders' window, down to a quarter of it.
The window still shrinks only when writes are late, and nothing changes for a node that forwards none.

Each option ran on the seeds 1 to 32, and the first and the last on 1 to 64. All figures but the first are medians.

| Option | Fewest creations | Creations | A creation, ms | Queue, ms | Successful writes of the flood |
| --- | --- | --- | --- | --- | --- |
| No change | 20 | 40 | 2,082 | 475 | 5,771 |
| A: a late heartbeat shrinks the window of forwarded writes | 40 | 60 | 1,574 | 323 | 5,018 |
| B: the catalog is asked once the probes have taken 250 ms | 24 | 40 | 1,640 | 475 | 5,783 |
| C: the leaders' minimum is always a half | 40 | 47 | 1,657 | 340 | 5,945 |
| A and C | 60 | 60 | 1,294 | 214 | 5,228 |
| D: the leaders' minimum is always a quarter | 40 | 60 | 1,492 | 285 | 6,039 |
| **Forwarded writes count toward that minimum** | 40 | 60 | 1,499 | 287 | 6,037 |

A costs a tenth of the writes, and B leaves the queue. C and D would also lower the throughput of a link whose path has become longer (reasoned).

**What remains.** The queue is still above its target. On 4 of the 64 seeds, the slowest creation took 2.3 to 3.8 s. On the worst, seed 58, the start of the flood
queued 0.7 s and then 1.4 s, and the node lost its leases, as it does without the fix. Over all seeds, 8 node leases expired, against 11 before.
