# R23: overload spreads to other shards

Status: open

**Found by** the project's own overload tests (a model), recorded in [overload.md](overload.md) and [publish-subscribe.md](publish-subscribe.md).

**Symptom.** There are three cases.

| Trigger | Effect | Cause |
| --- | --- | --- |
| Publishers flood from several nodes of a region | All traffic on the link waits. | Each node has its own window. |
| A disk is saturated | Node leases expire. | A log write is one sync, which shows no progress. |
| 16 shards run the [costliest blocks](work-bounds.md) | Other shards' long tasks wait for up to one block. | They share the workers. |

**Test.** `TestFloodFromSeveralNodesDoesNotFillTheLink` in `internal/pubsub` is expected to fail: three nodes queue 246 ms on the link, where one stays below 100 ms.
The other two cases have no test, and were not tried again.

**Fix.** None has been attempted.

**Workaround.** Limit the rate of publishers and of costly blocks. Disks of 100 MiB/s let no lease expire.
