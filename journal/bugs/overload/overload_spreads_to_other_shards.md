# Overload spreads to other shards

Status: partly fixed

**Found by** the project's own overload tests (a model), recorded in [overload.md](../../overload.md) and [publish-subscribe.md](../../publish-subscribe.md).

**Symptom.** There are three cases.

| Trigger | Effect | Cause |
| --- | --- | --- |
| Publishers flood from several nodes of a region | All traffic on the link waits. | Each node has its own window. |
| A disk is saturated | Node leases expire. | A log write is one sync, which shows no progress. |
| 16 shards run the [costliest blocks](../../work-bounds.md) | Other shards' long tasks wait for up to one block. | They share the workers. |

**Fix of the first case.** A node with 32 KiB of messages in flight to a region tells the nodes of its own, which then divide the window. Each keeps at least 12 KiB.
With the first minimum of 64 KiB, three nodes kept a queue of 476 ms on a link of 3 Mbit/s, which is now 62 ms if `link_mbit_s` is set
(`TestLastingFloodFromSeveralNodesDoesNotFillASlowLinkOfKnownCapacity`).

**Test.** `TestFloodFromSeveralNodesDoesNotFillTheLink` in `internal/pubsub` failed before the fix, with 246 ms on the link against a limit of 100 ms.
`TestFloodFromSeveralNodesDoesNotFillASlowLink` has half of that capacity and no `link_mbit_s`, and is expected to fail.

**Failed attempt.** A fixed share for each node of the region left 197 ms, and delayed one node's burst of 200 kB by two round trips.

**Second failed attempt.** In f5d3ce8e, nodes without `link_mbit_s` divided 128 KiB, and one whose window the link had not delivered kept only 12 KiB for 2 s. The queue of a lasting flood on 3 Mbit/s fell from 470 ms to below 100 ms.
But an independent check of the fixes for commands (a model) found that plain bursts from three nodes, on a link without a cap, got 29 to 100 refusals in 1,200 messages, so it is undone.
A later run without the change had none. That check, at a load average of about 85, saw 6 or 7 at 0164c36d and 26 at 1db033d7, which both lack the change. Those refusals have [their own cause and fix](publish_bursts_refused_on_idle_link.md).

**Cost.** One notice per second from a flooding node to each node of its region. Published messages are acknowledged after 8 KiB instead of 128 KiB.
Three nodes that flood a link of 10 Mbit/s now get 44% of it instead of 98%.

**Fix of the second case.** A synced batch has what the disk last wrote in 300 ms, from 1 to 8 MiB, instead of always 8 MiB (`TestLogBatchFollowsTheRateOfTheDisk`).

**Second fix of the second case.** Other shards' entries also waited behind the flood's whole backlog in the log's queue. Up to 32 KiB of appends now join a full batch, unless they would pass a job of their own shard or one that is no append.
In virtual time, one shard got 64 MiB/s while disks fell from 200 MiB/s. These are another shard's failed writes in the next 8 s, of 80, and its longest time without a success. Each cell is one seed.

| Slow disks | Before | Attempt: batches from 256 KiB | **Small appends pass** | Attempt: both |
| --- | --- | --- | --- | --- |
| All, 4 MiB/s | 0, 1.3 s | 0, 1.2 s | 0, 1.0 s | 0, 1.0 s |
| The leader's, 2 MiB/s | 32, 4.6 s | 39, 5.5 s | 1, 1.5 s | 0, 1.0 s |
| All, 2 MiB/s | 45, 3.7 s | 22, 2.0 s | 23, 2.2 s | 0, 1.7 s |
| The leader's, 1 MiB/s | 41, 4.4 s | 53, 6.6 s | 41, 4.4 s | 13, 1.3 s |
| All, 1 MiB/s | 56, 8 s | 56, 8 s | 56, 8 s | 32, 3.5 s |

The smaller batches were not kept, although they help these disks. A disk with slow syncs looks the same, and loses throughput: with syncs of 330 ms the flood had 14 successes instead of 26, and with 280 ms the other shard had 12 failures instead of none.
`TestQuietShardPassesTheLogBacklogOfAFlood` failed before the fix. `TestQuietShardSurvivesAFloodOfVerySlowDisks` has the last row, and is expected to fail. The fix costs one scan of the queue per full batch.

**Fix of the third case.** Shards whose last long task took 100 ms leave 2 of the 16 workers to the others (`TestCostlyShardsLeaveAWorkerToOthers`). Costly blocks thus lose up to an eighth of their rate.

**Still open.** Until the notices arrive, each node sends a whole window: that queue reaches 336 ms. Without `link_mbit_s`, the nodes divide 256 KiB, and the lower minimum changed nothing.

A leader whose disk [becomes slow](../replication/slow_disk_leader_keeps_role.md) is replaced. The original runs of the second and third case on real processes were not repeated. Leases can still expire, and other shards' writes fail, if a flooded log gets 2 MiB/s or less.

**Workaround.** Disks of 100 MiB/s let no lease expire.
