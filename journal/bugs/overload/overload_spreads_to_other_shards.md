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

**Without `link_mbit_s`,** the nodes divided 256 KiB whatever the link carried. They now divide 128 KiB, and a node whose full window the link has not delivered keeps only 12 KiB or its measured rate for 2 s.
Samples take three round trips instead of four. With two, the lasting flood below kept 116 ms.

| Flood of three nodes, in virtual time | Before | After | Test |
| --- | --- | --- | --- |
| Queue at its start, on 10 Mbit/s | 149 ms | Below 100 ms | `TestFloodFromSeveralNodesDoesNotFillASlowLink` |
| Queue after 2 s, on 3 Mbit/s | 470 ms | Below 100 ms | `TestLastingFloodFromSeveralNodesDoesNotFillASlowLinkOfUnknownCapacity` |
| Queue at its start, on 3 Mbit/s | 544 ms | 363 ms | `TestStartOfFloodFromSeveralNodesDoesNotFillASlowerLink`, expected to fail |
| Messages accepted in its first 2 s, on 100 Mbit/s | 816 | 646 | |

**Failed attempt.** A fixed share for each node of the region left 197 ms, and delayed one node's burst of 200 kB by two round trips.

**Cost.** One notice per second from a flooding node to each node of its region. Published messages are acknowledged after 8 KiB instead of 128 KiB.
Three nodes that flood a link of 10 Mbit/s now get 44% of it instead of 98%.

**Fix of the second case.** A synced batch has what the disk last wrote in 300 ms, from 1 to 8 MiB, instead of always 8 MiB (`TestLogBatchFollowsTheRateOfTheDisk`).

**Fix of the third case.** Shards whose last long task took 100 ms leave 2 of the 16 workers to the others (`TestCostlyShardsLeaveAWorkerToOthers`). Costly blocks thus lose up to an eighth of their rate.

**Still open.** The first windows of a flood are sent before any notice or sample, and queue for about 350 ms on a link of 3 Mbit/s.

A leader whose disk [becomes slow](../replication/slow_disk_leader_keeps_role.md) is replaced. The second and third fixes have only unit tests, and the original runs were not repeated. Leases can still expire if a disk slows down suddenly, or if flushes leave the log under 2 MiB/s.

**Workaround.** Disks of 100 MiB/s let no lease expire.
